#include "edge/monitoring/access_log.h"

#include "admin/routes.h"
#include "model/session_text.h"
#include "util/log.h"

namespace touchline::edge {
namespace {

constexpr std::size_t max_part_bytes = 32;
constexpr std::size_t max_logged_bytes = 256;

}  // namespace

std::string loggable_path(std::string_view path) {
  std::string shown;
  for (const std::string_view part : admin::split_path(path)) {
    shown.append("/").append(part.size() > max_part_bytes ? "*" : part);
  }
  return shown.substr(0, max_logged_bytes);
}

void access_log::follow(const http::request& request, const http::response_handle& reply) const {
  const admin::path_parts path = admin::split_path(request.path);
  const auto claims = path.size() >= 3 && path[1] == "s" ? signer_.read_token(path[2]) : std::nullopt;
  reply.observe([&clock = clock_, began_ms = reply.arrived_ms(), verb = request.verb,
                 path = loggable_path(request.path), session = claims ? session_text(claims->session) : "",
                 agent = std::string(request.header("User-Agent").substr(0, max_logged_bytes))](
                    const http::response& answer) {
    log::info("access", {{"method", http::name_of(verb)},
                         {"path", path},
                         {"status", answer.status},
                         {"bytes", answer.body.size() + http::size_of(answer.chain)},
                         {"held_ms", clock.now_ms() - began_ms},
                         {"session", session},
                         {"user_agent", agent}});
  });
}

}  // namespace touchline::edge
