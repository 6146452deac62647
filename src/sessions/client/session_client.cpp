#include "sessions/client/session_client.h"

#include <algorithm>
#include <memory>

#include "sessions/client/batches.h"
#include "sessions/model/emptied_mark.h"
#include "sessions/model/receipt_horizon.h"
#include "sessions/model/segment_ranges.h"

namespace touchline::sessions {
namespace {

void unite_with_answer(run_list& runs, const wire::answer& answer, bill_id bill) {
  if (record_reader reader(answer.records()); reader.next()) {
    runs = united(runs, reader.value().runs_in(bill.number));
  }
}

/// An end is reported once it is stored and the slower replicas have had time to answer.
struct pending_end {
  std::function<void(std::optional<end_result>)> done;
  record held;
  segment_number horizon = 0;
  std::optional<bool> stored;
  std::optional<bool> all_answered;

  void take(const wire::answer& answer) {
    for (record_reader reader(answer.records()); reader.next();) {
      if (const auto* above = reader.mark() ? std::get_if<receipt_horizon>(&*reader.mark()) : nullptr) {
        horizon = std::max(horizon, above->segment);
      }
      held.runs = united(held.runs, reader.value().runs);
      held.control = control_ref(merged(*held.control, *reader.value().control));
    }
  }

  /// What a replica that did not answer may hold. A receipt that was not announced is from before an upgrade,
  /// and may be one of many.
  [[nodiscard]] segment_ranges unheard() const {
    segment_ranges possible =
        covers(held.control->announced, held.runs) ? held.control->announced : segment_ranges{{0, horizon}};
    std::erase_if(possible, [this](const segment_range& each) { return each.first >= horizon; });
    if (!possible.empty()) {
      possible.back().last = std::min(possible.back().last, horizon - 1);
    }
    return possible;
  }

  [[nodiscard]] end_result result(bool heard_all) const {
    end_result ended{earned_by(held)};
    if (!heard_all) {
      add_ranges(ended.earned, unheard());
    }
    return ended;
  }

  void finish_if_complete() const {
    if (stored && all_answered) {
      done(*stored ? std::optional(result(*all_answered)) : std::nullopt);
    }
  }
};

/// Receipts that meet the session's end take the slow way: each is confirmed if it is from before the end, or
/// if any replica took it in time, since repair would count that one anyway.
class posting : public std::enable_shared_from_this<posting> {
 public:
  posting(quorum_client& quorum, session_claims session, const viewer_profile& viewer,
          std::vector<impression> seen, receipts_callback done)
      : quorum_(quorum),
        session_(std::move(session)),
        viewer_(viewer),
        seen_(std::move(seen)),
        done_(std::move(done)) {}

  void start(bool was_sent) {
    was_sent_ = was_sent;
    read({.on_read = then([](posting& self) {
            const bool in_time =
                std::ranges::all_of(self.seen_, std::bind_front(&posting::is_before_end, &self));
            in_time ? self.write(&posting::ask_every_replica) : self.ask_every_replica();
          })});
  }

 private:
  /// A step that fails ends the posting.
  std::function<void(bool)> then(std::function<void(posting&)> next) {
    return [self = shared_from_this(), next = std::move(next)](bool succeeded) {
      succeeded ? next(*self) : self->done_({outcome::no_quorum});
    };
  }

  [[nodiscard]] bool is_before_end(const impression& seen) const { return seen.segment < ended_from_; }

  [[nodiscard]] run_list runs_of_seen() const {
    run_list runs;
    for (const impression& each : seen_) {
      insert(runs, each);
    }
    return runs;
  }

  [[nodiscard]] wire::batch write_of(run_list runs) const {
    // The URL of an ended session must not bring back a member who has been erased.
    const viewer_profile told = ended_from_ == never_ended ? viewer_ : viewer_profile{};
    wire::batch batch = batch_of(
        session_.match, session_.session,
        {.runs = std::move(runs), .control = control_ref({.ended_from = ended_from_, .viewer = told})});
    batch.set_flush(wire::flush_now);
    return batch;
  }

  void read(call_handlers handlers) {
    session_control told{.announced = ranges_of(runs_of_seen())};
    wire::batch batch = batch_of(session_.match, session_.session, {.control = control_ref(std::move(told))});
    if (!seen_.empty()) {
      pack_mark(*batch.mutable_records(),
                receipt_horizon{std::ranges::max(seen_, {}, &impression::segment).segment + 1});
    }
    batch.set_query(wire::whole_records);
    handlers.pace = wire::soon;
    handlers.on_answer = [self = shared_from_this()](const wire::answer& answer) {
      if (record_reader reader(answer.records()); reader.next()) {
        self->ended_from_ = std::min(self->ended_from_, reader.value().control.ended_from());
        self->held_ = united(self->held_, reader.value().runs);
      }
    };
    quorum_.call(session_.session.shard, std::move(batch), std::move(handlers));
  }

  void ask_every_replica() {
    read({.on_all_answered = [self = shared_from_this()](bool all) {
      self->may_count_ = self->was_sent_ && !all && self->ended_from_ != never_ended;
      self->write_what_counts();
    }});
  }

  void write_what_counts() {
    std::erase_if(seen_, [this](const impression& each) {
      const run one = run::of(each);
      return !is_before_end(each) && united(held_, {&one, 1}) != held_;
    });
    if (seen_.empty()) {
      refuse();
      return;
    }
    quorum_.call(session_.session.shard, write_of(held_),
                 {.on_stored = then([](posting& self) { self.write(&posting::refuse); })});
  }

  void write(void (posting::*if_refused)()) {
    was_sent_ = true;
    wire::batch batch = write_of(runs_of_seen());
    batch.set_from_viewers(true);
    const auto refused = std::make_shared<bool>(false);
    const auto confirm = then([](posting& self) { self.done_({outcome::confirmed, self.seen_}); });
    quorum_.call(
        session_.session.shard, std::move(batch),
        {.on_answer = [refused](const wire::answer& answer) { *refused |= has_refusal(answer); },
         .on_stored = [self = shared_from_this(), refused, if_refused,
                       confirm](bool stored) { *refused ? std::invoke(if_refused, *self) : confirm(stored); },
         .pace = wire::soon});
  }

  void refuse() { done_({may_count_ ? outcome::no_quorum : outcome::session_ended}); }

  quorum_client& quorum_;
  session_claims session_;
  viewer_profile viewer_;
  std::vector<impression> seen_;
  receipts_callback done_;
  segment_number ended_from_ = never_ended;
  run_list held_;
  bool was_sent_ = false;
  bool may_count_ = false;  // a silent replica may have taken them
};

}  // namespace

void session_client::read(const session_claims& session, preferences_callback done) {
  wire::batch batch = batch_of(session.match, session.session);
  batch.set_query(wire::record_updates);
  const auto result =
      std::make_shared<preferences_result>(outcome::confirmed, preferences{0, session.first_choice});
  const auto sure_from = std::make_shared<std::uint64_t>(0);
  const auto on_answer = [result, sure_from,
                          key = session_key::of(session.session)](const wire::answer& answer) {
    *sure_from = std::max(*sure_from, first_sure_version(key, answer.emptied_mark()));
    for (const wire::record_update& update : answer.updates()) {
      if (outranks(preferences_in(update), result->chosen)) {
        result->chosen = preferences_in(update);
      }
      if (update.session_ended()) {
        result->status = outcome::session_ended;
      }
    }
  };
  quorum_.call(
      session.session.shard, std::move(batch),
      {.on_answer = on_answer, .on_read = [result, sure_from, done = std::move(done)](bool answered) {
         const bool sure = result->status == outcome::session_ended || result->chosen.version >= *sure_from;
         done(answered && sure ? *result : preferences_result{outcome::no_quorum});
       }});
}

void session_client::record(const session_claims& session, const viewer_profile& viewer,
                            const std::vector<impression>& seen, bool was_sent, receipts_callback done) {
  std::make_shared<posting>(quorum_, session, viewer, seen, std::move(done))->start(was_sent);
}

void session_client::end(match_id match, session_id session, segment_number from,
                         std::function<void(std::optional<end_result>)> done) {
  wire::batch batch = batch_of(match, session, {.control = control_ref({.ended_from = from})});
  pack_mark(*batch.mutable_records(), receipt_horizon{});
  batch.set_query(wire::whole_records);
  batch.set_flush(wire::flush_soon);
  const auto pending = std::make_shared<pending_end>(std::move(done));
  const auto note = [pending](std::optional<bool> pending_end::* step) {
    return [pending, step](bool success) {
      (*pending).*step = success;
      pending->finish_if_complete();
    };
  };
  quorum_.call(session.shard, std::move(batch),
               {.on_answer = [pending](const wire::answer& answer) { pending->take(answer); },
                .on_stored = note(&pending_end::stored),
                .on_all_answered = note(&pending_end::all_answered)});
}

void session_client::runs_of(match_id match, bill_id bill, session_id session,
                             std::function<void(std::optional<std::vector<impression_run>>)> done) {
  wire::batch batch = batch_of(match, session);
  batch.set_query(wire::whole_records);
  batch.set_bill(session.shard < bill.shards ? bill.number : 0);
  const auto runs = std::make_shared<run_list>();
  quorum_.call(
      session.shard, std::move(batch),
      {.on_answer = [runs, bill](const wire::answer& answer) { unite_with_answer(*runs, answer, bill); },
       .on_read =
           [runs, done = std::move(done)](bool answered) {
             done(answered ? std::optional(runs_by_sponsor(*runs)) : std::nullopt);
           }});
}

}  // namespace touchline::sessions
