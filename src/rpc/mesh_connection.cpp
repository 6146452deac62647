#include "rpc/mesh_connection.h"

#include "util/log.h"

namespace touchline::rpc {
std::optional<hello> hello::parse(std::uint8_t kind, std::string_view bytes, node_id self) {
  hello parsed;
  bytes.copy(reinterpret_cast<char*>(&parsed), sizeof parsed);
  if (kind != hello_kind || bytes.size() < offsetof(hello, incarnation) || parsed.on > lane::bulk) {
    return std::nullopt;
  }
  if (parsed.to != self) {
    log::warn("peer has this address for another node", {{"peer", +parsed.from}, {"wanted", +parsed.to}});
    return std::nullopt;
  }
  return parsed;
}

std::size_t total_size(std::initializer_list<std::string_view> parts) {
  std::size_t total = 0;
  for (const std::string_view part : parts) {
    total += part.size();
  }
  return total;
}

}  // namespace touchline::rpc
