#include "edge/routes/sponsor_gate.h"

#include "overlay/input/sponsors.h"

namespace touchline::edge {
namespace {

bool authorise_none(const edge_context& edge, bool entitled, const http::response_handle& reply) {
  const bool understood = edge.all_nodes_have(cluster::feature::sponsorship);
  if (!entitled) {
    reply.problem(
        403,
        "Only a member whose token has \"sponsors\": [] may watch this match with no sponsor. Choose one.");
  } else if (!understood) {
    reply.problem(
        503, "Watching with no sponsor needs release 0.6.0 on every node, and some have not reported it.",
        "Retry-After: 1\r\n");
  }
  return entitled && understood;
}

}  // namespace

bool authorise_sponsor(const edge_context& edge, const sponsor_filter& sponsors, const feed::match& match,
                       combination choice, const http::response_handle& reply) {
  const model::catalogue& choices = match.info.choices();
  if (choice.sponsor == no_sponsor) {
    return authorise_none(edge, sponsors.allows_none() || !overlay::has_sponsors(choices), reply);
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
