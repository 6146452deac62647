// Notices that etcd is full, and frees its space if it is the cluster's own.
// An etcd that outgrows its quota raises an alarm and refuses every write, across restarts, until the alarm
// is cleared. It still answers reads, so nothing else in an origin would notice.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cluster/config/settings.h"
#include "http/http_client.h"
#include "util/json.h"

namespace touchline::origin {

class space_monitor {
 public:
  space_monitor(io::loop& loop, const cluster::node_settings& settings, http::http_client_options client);

  void set_endpoints(std::vector<std::string> urls) { members_ = std::move(urls); }
  /// The peer URL of the member that has no vote, or empty.
  void set_standby(std::string url) { standby_ = std::move(url); }
  /// Empty unless etcd is full.
  [[nodiscard]] std::string problem() const;

 private:
  /// Gets null if the call failed.
  using step = std::function<void(const util::json&)>;

  void check();
  void on_status(const util::json& status);
  /// Recovery, in order. A step that fails does not stop the next: another origin may have taken it.
  void compact(const util::json& revision);
  void defragment(std::size_t member);
  void empty_standby(const util::json& alarms);
  void clear_alarms(util::json alarms);
  void try_a_write();

  void set_full(bool full);
  void call(std::size_t member, const char* target, const util::json& body, millis timeout_ms, step next);

  std::vector<std::string> members_;
  std::string standby_;
  std::size_t chosen_ = 0;  // the member that is asked, until it fails to answer
  bool own_etcd_;
  std::string probe_key_;
  bool full_ = false;
  http::http_client http_;
  util::timer next_check_;
};

}  // namespace touchline::origin
