// One etcd that belongs to no cluster, as an operator might run it, and calls to any etcd's JSON gateway.
#pragma once

#include <absl/strings/escaping.h>

#include "ctl/child_process.h"
#include "support/running_cluster.h"

namespace touchline::testing {

/// Null unless the answer is 200.
inline util::json call_etcd(const std::string& url, const std::string& target, const util::json& body,
                            const http::http_client_options& client = {}) {
  const http::fetched got = http::fetch(url, {"POST", target, "", util::dump(body), 10'000}, client);
  return got.status == 200 ? util::json::parse(got.body) : util::json();
}

inline util::json etcd_put(const std::string& key, const std::string& value) {
  return {{"key", absl::Base64Escape(key)}, {"value", absl::Base64Escape(value)}};
}

class outside_etcd {
 public:
  outside_etcd() {
    eventually([&] { return !call("/v3/kv/put", etcd_put("theirs", "first")).is_null(); });
  }

  [[nodiscard]] std::string url() const { return "http://" + host_ + ":14379"; }
  [[nodiscard]] cluster::etcd_section settings() const { return {.endpoints = {url()}}; }
  // NOLINTNEXTLINE(modernize-use-nodiscard): some calls are made for their effect
  util::json call(const std::string& target, const util::json& body) const {
    return call_etcd(url(), target, body);
  }

 private:
  scratch_folder folder_;
  std::string host_ = fmt::format("127.200.{}.{}", util::random_u64() % 250, 1 + util::random_u64() % 250);
  ctl::child_process process_{
      {{"etcd", "--data-dir", folder_.path() / "data", "--listen-client-urls", url(),
        "--advertise-client-urls", url(), "--listen-peer-urls", "http://" + host_ + ":14380"},
       folder_.path() / "log"}};
};

}  // namespace touchline::testing
