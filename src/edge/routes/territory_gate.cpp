#include "edge/routes/territory_gate.h"

#include "edge/access.h"
#include "edge/routes/match_lookup.h"

namespace touchline::edge {

void territory_gate::pass(const feed::match& match, auth::member member, country_code located,
                          const http::response_handle& reply,
                          const std::function<void(const auth::member&)>& next, bool confirmed) {
  const country_code country = member.country.known() ? member.country : located;
  if (member.unreadable_country && model::restricts(match.info.choices().rights())) {
    reply.problem(401,
                  "The member token's 'country' is not two letters of ISO 3166-1, such as \"GB\", and this "
                  "match is shown only in some countries.",
                  "WWW-Authenticate: Bearer\r\n");
  } else if (is_blacked_out(match, country) && confirmed) {
    refused_.Increment();
    refuse_blacked_out(reply, country);
  } else if (is_blacked_out(match, country)) {  // the rule may just have been lifted
    await_confirmation(edge_.clock, edge_.feed, [=, this, &match](bool came) {
      came ? pass(match, member, located, reply, next, true) : refuse_not_current(reply);
    });
  } else {
    member.located = member.country.known() ? country_code{} : located;
    next(member);
  }
}

}  // namespace touchline::edge
