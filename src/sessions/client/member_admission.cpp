#include "sessions/client/member_admission.h"

#include <algorithm>
#include <memory>

#include "sessions/client/batches.h"
#include "sessions/client/member_record.h"
#include "sessions/client/rival.h"
#include "sessions/model/segment_ranges.h"

namespace touchline::sessions {
namespace {

/// They travel in the session's URL, where each takes 12 characters.
constexpr std::size_t max_claimed_ranges = 16;

class admission : public std::enable_shared_from_this<admission> {
 public:
  admission(quorum_client& quorum, session_client& sessions, const admission_request& request,
            std::function<void(const admission_result&)> done)
      : quorum_(quorum),
        sessions_(sessions),
        request_(request),
        address_(address_of(request.member, request.layout)),
        own_{request.newest, request.now_ms, request.session},
        done_(std::move(done)) {}

  void start() {
    wire::batch batch = own_entry();
    batch.set_flush(wire::flush_now);
    quorum_.call(address_.shard, std::move(batch),
                 {.on_answer = merge_answers(), .on_stored = then(&admission::added), .pace = wire::joining});
  }

 private:
  [[nodiscard]] wire::batch own_entry() const {
    wire::batch batch = member_batch(request_.match, address_, {.open = {own_}}, earlier_entries_);
    add_fence(batch, address_, {});
    return batch;
  }

  std::function<void(const wire::answer&)> merge_answers() {
    return [self = shared_from_this()](const wire::answer& answer) {
      self->fence_ = std::max(self->fence_, merge_answer(self->seen_, self->address_, answer));
      self->seen_.merge({}, self->earlier_entries_);
    };
  }

  std::function<void(bool)> then(void (admission::*next)()) {
    return [self = shared_from_this(), next](bool succeeded) {
      if (!succeeded) {
        self->finish(admission_status::no_quorum);
      } else if (self->fence_.covers(self->own_.stamp())) {
        self->follow_erasure();
      } else {
        (*self.*next)();
      }
    };
  }

  void follow_erasure() {
    earlier_entries_.push_back(own_);
    own_.generation = fence_.generation_after(own_.joined_ms);
    start();
  }

  void added() {
    if (seen_.open.size() == 1) {
      finish(admission_status::admitted);
      return;
    }
    seen_.open.clear();
    quorum_.call(address_.shard, own_entry(),
                 {.on_answer = merge_answers(), .on_read = then(&admission::read), .pace = wire::joining});
  }

  void read() {
    const auto newer = seen_.open.end() - std::ranges::upper_bound(seen_.open, own_);
    if (seen_.open.size() <= request_.max_sessions) {
      finish(admission_status::admitted);
    } else if (std::cmp_greater_equal(newer, request_.max_sessions)) {
      finish(admission_status::too_many);
    } else {
      seen_.merge({}, {&own_, 1});
      for (const member_session& other : seen_.open) {
        probe(other);
      }
    }
  }

  void probe(const member_session& other) {
    wire::batch batch = batch_of(request_.match, other.session);
    batch.set_query(wire::presence);
    const auto heard = std::make_shared<presence>();
    // The machine that serves the viewer knows best, and need not be among the first to answer.
    const auto conclude = [self = shared_from_this(), heard, other, awaited = std::make_shared<int>(2)] {
      if (--*awaited == 0) {
        self->probed(rival_of(other, *heard, self->request_));
      }
    };
    quorum_.call(other.session.shard, std::move(batch),
                 {.on_answer = [heard](const wire::answer& answer) { heard->add(answer); },
                  .on_read =
                      [heard, conclude](bool answered) {
                        heard->complete = answered;
                        conclude();
                      },
                  .on_all_answered = [conclude](bool /*all*/) { conclude(); }});
  }

  void probed(const rival& other) {
    rivals_.push_back(other);
    if (rivals_.size() < seen_.open.size()) {
      return;
    }
    std::ranges::sort(rivals_);
    const auto already_ended = std::ranges::count(rivals_, activity::ended, &rival::state);
    const std::size_t surplus =
        std::max<std::size_t>(rivals_.size() + 1 - request_.max_sessions, already_ended);
    const auto is_newer = [this](const rival& each) {
      return each.entry > own_ && each.state != activity::ended;
    };
    const rival own{activity::not_started, own_.joined_ms, own_};
    if (std::erase_if(rivals_, is_newer) > 0 && own < rivals_[surplus - 1]) {
      finish(admission_status::too_many);
      return;
    }
    rivals_.resize(surplus);
    pending_ends_ = rivals_.size();
    for (const rival& each : rivals_) {
      sessions_.end(request_.match, each.entry.session, request_.first_receipt,
                    std::bind_front(&admission::ended, shared_from_this(), each.entry));
    }
  }

  void ended(const member_session& other, const std::optional<end_result>& result) {
    if (result) {
      seen_.first_unclaimed = std::max(seen_.first_unclaimed, request_.first_receipt);
      if (request_.rewinds) {
        add_ranges(seen_.claimed, result->earned);
      } else {
        seen_.first_unclaimed = std::max(seen_.first_unclaimed, result->next_unearned());
      }
      removed_.push_back(other);
    }
    if (--pending_ends_ == 0) {
      finish(removed_.size() == rivals_.size() ? admission_status::admitted : admission_status::no_quorum);
    }
  }

  /// Nothing waits for the removals: a join that misses them ends the same sessions again.
  void finish(admission_status status) {
    admission_result result{status, std::max(request_.first_receipt, seen_.first_unclaimed)};
    for (const segment_range& each : coarsened(seen_.claimed, max_claimed_ranges)) {
      if (each.first > result.first_receipt) {
        result.claimed.push_back(each);
      } else {
        result.first_receipt = std::max(result.first_receipt, each.last + 1);
      }
    }
    for (const member_session& each : removed_) {
      result.ended.push_back(each.session);
    }
    if (status != admission_status::admitted) {
      removed_.push_back(own_);
    }
    if (!removed_.empty()) {
      quorum_.call(
          address_.shard,
          member_batch(
              request_.match, address_,
              {.first_unclaimed = seen_.first_unclaimed, .erased = seen_.erased, .claimed = seen_.claimed},
              removed_),
          {.on_read = [](bool /*answered*/) {}, .pace = wire::joining});
    }
    done_(result);
  }

  quorum_client& quorum_;
  session_client& sessions_;
  admission_request request_;
  session_id address_;
  member_session own_;
  std::function<void(const admission_result&)> done_;
  member_sessions seen_;
  member_stamp fence_;
  std::vector<member_session> earlier_entries_;  // of this join, in generations that it has given up
  std::vector<rival> rivals_;
  std::size_t pending_ends_ = 0;
  std::vector<member_session> removed_;
};

}  // namespace

void admit_member(quorum_client& quorum, session_client& sessions, const admission_request& request,
                  std::function<void(const admission_result&)> done) {
  std::make_shared<admission>(quorum, sessions, request, std::move(done))->start();
}

void announce_departure(quorum_caller& quorum, const session_claims& session) {
  wire::batch batch = batch_of(session.match, session.session);
  batch.set_query(wire::departure);
  quorum.call(session.session.shard, std::move(batch),
              {.on_read = [](bool /*answered*/) {}, .can_wait = true});
}

}  // namespace touchline::sessions
