#include "sessions/client/ad_exchange.h"

#include <memory>

#include "sessions/client/batches.h"

namespace touchline::sessions {

void exchange_ad_decision(quorum_client& quorum, const session_claims& session, const ad_decision& known,
                          ads_callback done) {
  struct progress {
    ad_decision best;
    int steps_left = 0;
    bool succeeded = true;
  };
  const bool writes = known != ad_decision{};
  const auto state = std::make_shared<progress>(progress{known, writes ? 2 : 1});
  const std::function<void(bool)> step = [state, done = std::move(done)](bool success) {
    state->succeeded &= success;
    if (--state->steps_left == 0) {
      done(state->succeeded ? std::optional(state->best) : std::nullopt);
    }
  };
  const auto on_answer = [state](const wire::answer& answer) {
    if (record_reader reader(answer.records());
        reader.next() && outranks(reader.value().control->ads, state->best)) {
      state->best = reader.value().control->ads;
    }
  };
  wire::batch batch = batch_of(session.match, session.session, {.control = control_ref({.ads = known})});
  batch.set_query(wire::whole_records);
  batch.set_flush(writes ? wire::flush_soon : wire::no_flush);
  quorum.call(session.session.shard, std::move(batch),
              {.on_answer = on_answer, .on_read = step, .on_stored = writes ? step : nullptr});
}

}  // namespace touchline::sessions
