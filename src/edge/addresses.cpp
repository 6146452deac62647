#include "edge/addresses.h"

#include <fmt/format.h>

namespace touchline::edge {

std::vector<std::string> addresses::urls(const session_claims& session,
                                         const std::vector<node_id>& machines) const {
  const std::string token = signer_.token_for(session);
  std::vector<std::string> found;
  for (const node_id machine : machines) {
    if (view_.knows(machine)) {
      found.push_back(fmt::format("{}/v1/s/{}", view_.node(machine).public_url(), token));
    }
  }
  return found;
}

void addresses::redirect(const http::response_handle& reply, const session_claims& session, node_id to,
                         std::string_view resource, std::string_view query) const {
  // The query came through the HTTP parser, so it holds no control character.
  const std::string location = fmt::format("Location: {}/{}{}{}\r\n{}", urls(session, {to}).at(0), resource,
                                           query.empty() ? "" : "?", query, http::no_store);
  reply.respond({.status = 307, .headers = location});
}

}  // namespace touchline::edge
