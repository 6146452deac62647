#include "sessions/client/session_client.h"

#include <memory>

#include "sessions/client/batches.h"

namespace touchline::sessions {
namespace {

void unite_with_answer(run_list& runs, const wire::answer& answer, bill_id bill) {
  if (record_reader reader(answer.records()); reader.next()) {
    runs = united(runs, reader.value().runs_in(bill.number));
  }
}

void unite_with_earned(run_list& runs, const wire::answer& answer) {
  if (record_reader reader(answer.records()); reader.next()) {
    runs = united(united(runs, reader.value().runs), reader.value().control->delivered);
  }
}

/// An end is reported once it is stored and the slower replicas have had time to answer.
struct pending_end {
  std::function<void(std::optional<end_result>)> done;
  run_list runs;
  std::optional<bool> stored;
  std::optional<bool> all_answered;

  void finish_if_complete() const {
    if (stored && all_answered) {
      const end_result result{runs.empty() ? 0 : runs.back().last + 1};
      done(*stored ? std::optional(result) : std::nullopt);
    }
  }
};

}  // namespace

void session_client::read(const session_claims& session, preferences_callback done) {
  wire::batch batch = batch_of(session.match, session.session);
  batch.set_query(wire::record_updates);
  const auto result =
      std::make_shared<preferences_result>(outcome::confirmed, preferences{0, session.first_choice});
  const auto on_answer = [result](const wire::answer& answer) {
    for (const wire::record_update& update : answer.updates()) {
      if (outranks(preferences_in(update), result->chosen)) {
        result->chosen = preferences_in(update);
      }
      if (update.session_ended()) {
        result->status = outcome::session_ended;
      }
    }
  };
  quorum_.call(session.session.shard, std::move(batch),
               {.on_answer = on_answer, .on_read = [result, done = std::move(done)](bool answered) {
                  done(answered ? *result : preferences_result{outcome::no_quorum});
                }});
}

void session_client::record(const session_claims& session, const std::vector<impression>& seen,
                            std::function<void(outcome)> done) {
  run_list runs;
  for (const impression& each : seen) {
    insert(runs, each);
  }
  wire::batch batch = batch_of(session.match, session.session);
  batch.set_query(wire::whole_records);
  const auto ended_from = std::make_shared<segment_number>(never_ended);
  const auto on_answer = [ended_from](const wire::answer& answer) {
    if (record_reader reader(answer.records()); reader.next()) {
      *ended_from = std::min(*ended_from, reader.value().control.ended_from());
    }
  };
  quorum_.call(session.session.shard, std::move(batch),
               {.on_answer = on_answer,
                .on_read = [this, session, runs, ended_from, done = std::move(done)](bool answered) {
                  if (answered) {
                    write_runs(session, {.runs = runs, .control = control_ref({.ended_from = *ended_from})},
                               done);
                  } else {
                    done(outcome::no_quorum);
                  }
                }});
}

void session_client::write_runs(const session_claims& session, const sessions::record& update,
                                std::function<void(outcome)> done) {
  wire::batch batch = batch_of(session.match, session.session, update);
  batch.set_from_viewers(true);
  batch.set_flush(wire::flush_now);
  const auto refused = std::make_shared<bool>(false);
  const auto on_answer = [refused](const wire::answer& answer) { *refused |= has_refusal(answer); };
  quorum_.call(session.session.shard, std::move(batch),
               {.on_answer = on_answer, .on_stored = [refused, done = std::move(done)](bool stored) {
                  if (*refused) {
                    done(outcome::session_ended);
                  } else {
                    done(stored ? outcome::confirmed : outcome::no_quorum);
                  }
                }});
}

void session_client::end(match_id match, session_id session, segment_number from,
                         std::function<void(std::optional<end_result>)> done) {
  wire::batch batch = batch_of(match, session, {.control = control_ref({.ended_from = from})});
  batch.set_query(wire::whole_records);
  batch.set_flush(wire::flush_soon);
  const auto pending = std::make_shared<pending_end>(std::move(done));
  const auto note = [pending](std::optional<bool> pending_end::* step) {
    return [pending, step](bool success) {
      (*pending).*step = success;
      pending->finish_if_complete();
    };
  };
  quorum_.call(
      session.shard, std::move(batch),
      {.on_answer = [pending](const wire::answer& answer) { unite_with_earned(pending->runs, answer); },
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
