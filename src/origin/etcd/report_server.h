// Tells the other etcd members about one that waits to start. It answers on that member's client port, from a
// thread of its own, and must be destroyed before etcd takes the port.
#pragma once

#include <mutex>
#include <optional>
#include <thread>

#include "cluster/config/settings.h"
#include "http/http_server.h"
#include "origin/etcd/etcd_startup.h"

namespace touchline::origin {

constexpr std::string_view report_path = "/touchline/waiting";

/// Nothing unless the text is a report_server's answer.
std::optional<member_report> parse_report(std::string_view text);

class report_server {
 public:
  /// Throws if it cannot listen.
  report_server(const cluster::node_settings& settings, member_report first);
  report_server(const report_server&) = delete;
  report_server& operator=(const report_server&) = delete;
  ~report_server();

  void update(member_report report);

 private:
  void handle(const http::request& request, const http::response_handle& reply);

  std::mutex lock_;
  member_report report_;
  io::loop loop_;
  http::http_server server_;
  std::jthread thread_{[this] { loop_.run(); }};
};

}  // namespace touchline::origin
