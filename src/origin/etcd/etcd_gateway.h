// The client of a real etcd, through its JSON gateway over mutual TLS.
// A member that is frozen, or that passed a request to a leader that has died, says nothing for seconds. So
// a request that is not answered promptly is also sent to the next member, and the first answer wins.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/config/settings.h"
#include "http/http_client.h"
#include "origin/etcd/etcd.h"
#include "util/metrics.h"

namespace touchline::origin {

class etcd_gateway final : public etcd {
 public:
  etcd_gateway(io::loop& loop, const cluster::etcd_access& access, http::http_client_options client);
  ~etcd_gateway() override;

  void run(const transaction& work, callback done) override;

 private:
  struct call;
  struct member {
    std::string url;
    std::size_t in_flight = 0;
  };

  void attempt(std::uint64_t id);
  void on_response(std::uint64_t id, std::size_t from, const http::client_response& response);
  void finish(std::uint64_t id, outcome result);

  io::loop& loop_;
  std::string prefix_;
  std::vector<member> members_;
  std::size_t preferred_ = 0;  // the member that answered last
  std::uint64_t calls_made_ = 0;
  std::map<std::uint64_t, std::unique_ptr<call>> calls_;
  prometheus::Counter& failures_ =
      util::counter("touchline_etcd_failures_total", "Transactions that no etcd member answered");
  prometheus::Counter& repeats_ =
      util::counter("touchline_etcd_repeats_total", "Transactions sent again to another etcd member");
  http::http_client http_;
};

}  // namespace touchline::origin
