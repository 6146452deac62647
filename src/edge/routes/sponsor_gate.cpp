#include "edge/routes/sponsor_gate.h"

#include "overlay/input/picture_choices.h"
#include "overlay/input/sponsors.h"

namespace touchline::edge {
namespace {

bool authorise_none(bool entitled, const http::response_handle& reply) {
  if (!entitled) {
    reply.problem(
        403,
        "Only a member whose token has \"sponsors\": [] may watch this match with no sponsor. Choose one.");
  }
  return entitled;
}

}  // namespace

bool authorise_sponsor(const sponsor_filter& sponsors, const feed::match& match, combination choice,
                       const http::response_handle& reply) {
  const model::catalogue& choices = match.info.choices();
  if (!overlay::offers(choices, choice.picture, sponsors.allows_none())) {
    reply.problem(
        403, R"(Only a member whose token has "sponsors": [] may choose that picture. Choose one of the )"
             R"(catalogue's "pictures".)");
    return false;
  }
  if (choice.sponsor == no_sponsor) {
    return authorise_none(sponsors.allows_none() || !overlay::has_sponsors(choices), reply);
  }
  const bool allowed = overlay::may_choose(choices, choice.sponsor,
                                           [&](std::string_view name) { return sponsors.allows(name); });
  if (!allowed) {
    reply.problem(
        403, sponsors.allows_none()
                 ? R"(The member token allows no sponsor. Send "sponsor": null.)"
                 : "The member token does not allow that sponsor. Choose one that its 'sponsors' lists.");
  }
  return allowed;
}

}  // namespace touchline::edge
