// One process's share of a rehearsal's audience. For each match it polls the coordinator four times a second,
// and hands over what it has counted with each request. It connects only to the coordinator and to the
// cluster in its own cluster file, and all that it can be told is in wire.proto.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "ctl/cluster_file.h"
#include "http/http_client.h"

namespace touchline::rehearsal {

struct worker_options {
  std::string coordinator;  // http://host:port
  ctl::cluster_file cluster;
  std::vector<std::string> machines;  // whose viewers it plays; all if empty
  std::shared_ptr<io::tls_client> tls;
};

class worker {
 public:
  /// `done` runs once, on the loop, with an error or empty text. The loop must not run after the worker has
  /// gone.
  worker(io::loop& owner, worker_options options, std::function<void(const std::string& error)> done);
  ~worker();

 private:
  class match_worker;

  void start(std::uint32_t match_index);

  io::loop& loop_;
  worker_options options_;
  std::function<void(const std::string& error)> done_;
  std::vector<std::unique_ptr<match_worker>> matches_;
  std::size_t finished_ = 0;
};

}  // namespace touchline::rehearsal
