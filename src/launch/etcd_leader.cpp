#include "launch/etcd_leader.h"

#include "base/json.h"
#include "net/http_client.h"

namespace touchline::launch {

std::optional<std::size_t> ask_for_etcd_leader(const cluster_file& file) {
  const std::vector<std::string> members = file.urls(process_role::etcd);
  if (members.empty()) {
    return std::nullopt;
  }
  const auto etcd =
      cluster::load_node_settings(file.settings_file, file.names(process_role::etcd).front()).etcd;
  const net::http_client_options client{
      net::make_tls_client(etcd.ca_file, etcd.certificate_file, etcd.key_file)};
  for (std::size_t index = 0; index < members.size(); ++index) {
    const net::fetched answer = net::fetch(
        members[index], {.verb = "POST", .target = "/v3/maintenance/status", .body = "{}", .timeout_ms = 500},
        client);
    base::json status = base::parse_json(answer.body).value_or(nullptr);
    if (answer.status == 200 && status.contains("leader") &&
        status["leader"] == status["header"]["member_id"]) {
      return index;
    }
  }
  return std::nullopt;
}

}  // namespace touchline::launch
