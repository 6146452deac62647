#include "faults/etcd_leader.h"

#include "http/http_client.h"
#include "util/json.h"

namespace touchline::faults {

std::optional<std::size_t> ask_for_etcd_leader(const ctl::cluster_file& file) {
  const std::vector<std::string> members = file.urls(ctl::process_role::etcd);
  if (members.empty()) {
    return std::nullopt;
  }
  const auto etcd =
      cluster::load_node_settings(file.settings_file, file.names(ctl::process_role::etcd).front()).etcd;
  const http::http_client_options client{
      http::make_tls_client(etcd.ca_file, etcd.certificate_file, etcd.key_file)};
  for (std::size_t index = 0; index < members.size(); ++index) {
    const http::fetched answer = http::fetch(
        members[index], {.verb = "POST", .target = "/v3/maintenance/status", .body = "{}", .timeout_ms = 500},
        client);
    util::json status = util::parse_json(answer.body).value_or(nullptr);
    if (answer.status == 200 && status.contains("leader") &&
        status["leader"] == status["header"]["member_id"]) {
      return index;
    }
  }
  return std::nullopt;
}

}  // namespace touchline::faults
