#include "sessions/client/member_erasure.h"

#include <algorithm>
#include <memory>

#include "sessions/client/member_record.h"
#include "sessions/client/session_client.h"

namespace touchline::sessions {
namespace {

class erasure : public std::enable_shared_from_this<erasure> {
 public:
  erasure(quorum_client& quorum, match_id match, session_id address, millis now_ms,
          std::function<void(session_id)> on_ended, erasure_callback done)
      : quorum_(quorum),
        match_(match),
        address_(address),
        stamp_{.time_ms = now_ms},
        on_ended_(std::move(on_ended)),
        done_(std::move(done)) {}

  void start() { fence(&erasure::cover_later_stamps); }

 private:
  void fence(void (erasure::*next)(bool)) {
    wire::batch batch = member_batch(match_, address_, {});
    add_fence(batch, address_, stamp_);
    batch.set_flush(wire::flush_now);
    quorum_.call(
        address_.shard, std::move(batch),
        {.on_answer = [self = shared_from_this()](
                          const wire::answer& answer) { merge_answer(self->seen_, self->address_, answer); },
         .on_stored = std::bind_front(next, shared_from_this())});
  }

  /// Another node's clock may have been ahead.
  void cover_later_stamps(bool succeeded) {
    member_stamp latest{seen_.erased.generation, seen_.erased.time_ms + 1};
    for (const member_session& each : seen_.open) {
      latest = std::max(latest, each.stamp());
    }
    if (succeeded && latest > stamp_) {
      stamp_ = latest;
      fence(&erasure::end_next);
    } else {
      end_next(succeeded);
    }
  }

  void end_next(bool succeeded) {
    if (!succeeded) {
      done_(std::nullopt);
      return;
    }
    auto* const next =
        std::ranges::find_if(seen_.open, [this](const auto& each) { return stamp_.covers(each.stamp()); });
    if (next == seen_.open.end()) {
      empty_record();
    } else {
      const session_id session = next->session;
      seen_.open.erase(next);
      ++ended_;
      session_client(quorum_).end(
          match_, session, 0, [self = shared_from_this(), session](const std::optional<end_result>& result) {
            if (result) {
              self->on_ended_(session);
            }
            self->end_next(result.has_value());
          });
    }
  }

  void empty_record() {
    wire::batch batch = member_batch(match_, address_, {.erased = stamp_});
    batch.set_query(wire::no_query);
    batch.set_flush(wire::flush_now);
    quorum_.call(address_.shard, std::move(batch), {.on_stored = [self = shared_from_this()](bool stored) {
                   self->done_(stored ? std::optional(self->ended_) : std::nullopt);
                 }});
  }

  quorum_client& quorum_;
  match_id match_;
  session_id address_;
  member_stamp stamp_;
  std::function<void(session_id)> on_ended_;
  erasure_callback done_;
  member_sessions seen_;
  std::size_t ended_ = 0;
};

}  // namespace

void erase_member_record(quorum_client& quorum, match_id match, session_id address, millis now_ms,
                         std::function<void(session_id)> on_ended, erasure_callback done) {
  std::make_shared<erasure>(quorum, match, address, now_ms, std::move(on_ended), std::move(done))->start();
}

}  // namespace touchline::sessions
