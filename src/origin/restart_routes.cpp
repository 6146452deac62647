#include "origin/restart_routes.h"

#include "admin/numbers.h"
#include "admin/routes.h"
#include "util/json.h"

namespace touchline::origin {
namespace {

constexpr const char* lease_key = "restart/v1";
constexpr std::size_t max_holder_bytes = 8192;

}  // namespace

bool handle_restart_lease(const cluster::keys& secrets, etcd& store, const http::request& request,
                          const http::response_handle& reply) {
  const bool writes = request.verb == http::method::put;
  if (request.path != "/v1/restart" || (!writes && request.verb != http::method::get)) {
    return false;
  }
  if (!admin::authorise(request, reply, secrets.operator_token, "operator")) {
    return true;
  }
  transaction work{.reads = {{.first = lease_key}}};
  if (writes) {
    const std::optional<std::uint64_t> after = admin::parse_number(request.parameter("after").value_or(""));
    if (!after || request.body.size() > max_holder_bytes) {
      reply.problem(400, "This needs `after` and a short body. Use 'touchline restart'.");
      return true;
    }
    work.conditions = {{.key = lease_key, .modified = static_cast<revision>(*after)}};
    work.puts.emplace_back(lease_key, request.body);
  }
  store.run(work, [reply, writes](const outcome& result) {
    if (!result.answered()) {
      reply.problem(503, "etcd did not answer: " + result.error);
      return;
    }
    const key_value lease = result.reads.at(0).empty() ? key_value() : result.reads.at(0).front();
    reply.json(
        200,
        util::dump(
            {{"holder", lease.value}, {"version", lease.modified}, {"written", writes && result.held}}),
        http::no_store);
  });
  return true;
}

}  // namespace touchline::origin
