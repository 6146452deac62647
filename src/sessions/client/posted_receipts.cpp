#include "sessions/client/posted_receipts.h"

namespace touchline::sessions {

void posted_receipts::record(const session_claims& session, std::vector<impression> seen,
                             receipts_callback done) {
  receipts_post post{.session = session, .seen = std::move(seen)};
  if (session.member != 0) {
    post.viewer = {session.member, session.country.known() ? session.country : session.located,
                   session.first_choice.language};
  }
  const std::uint64_t id = ++last_id_;
  if (!leases_.post(session.match, session.session.shard, session_key::of(session.session), post.runs(),
                    post.viewer, std::bind_front(&posted_receipts::conclude, this, id))) {
    control_.ask(
        [post, wait_ms = leases_.posted_wait_ms()](loop_server& server, const auto& reply) {
          server.receipts().forward(post, wait_ms, reply);
        },
        std::move(done));
    return;
  }
  posting& riding = open_.try_emplace(id, clock_).first->second;
  riding.post = std::move(post);
  riding.done = std::move(done);
  riding.timeout.once(give_up_on_post_ms,
                      [this, id] { open_.extract(id).mapped().done({outcome::no_quorum}); });
}

void posted_receipts::conclude(std::uint64_t id, bool confirmed) {
  auto ended = open_.extract(id);
  if (!ended) {
    return;
  }
  posting& posted = ended.mapped();
  if (confirmed) {
    posted.done({outcome::confirmed, std::move(posted.post.seen)});
  } else {
    control_.ask(
        [post = std::move(posted.post)](loop_server& server, const auto& reply) {
          server.receipts().write_alone(post, true, reply);
        },
        std::move(posted.done));
  }
}

}  // namespace touchline::sessions
