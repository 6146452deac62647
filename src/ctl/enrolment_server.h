// Runs in the operator's folder, and does for each host that asks what `init --add`, `add` and `remove` do.
//
// Invariant: a token to join gets only the keys of an edge that was made for its holder. A host that already
// runs any other node is refused, and so is one that asks for another's name.
#pragma once

#include <filesystem>
#include <mutex>

#include "cluster/config/settings_file.h"
#include "ctl/enrolment_token.h"
#include "http/http_server.h"
#include "io/loop.h"

namespace touchline::ctl {

class enrolment_server {
 public:
  enrolment_server(io::loop& loop, const std::string& listen, std::filesystem::path cluster_json,
                   std::function<void()> after_removal);

 private:
  struct answer {
    int status = 200;
    std::string body;  // from 400, the cause and the mend
  };

  void handle(const http::request& request, const http::response_handle& reply);
  // These block, and run on several threads at once.
  answer respond(const std::string& path, const std::string& claims, const std::string& sealed);
  answer join(const enrolment_token& token, const util::json& asked);
  answer renew(const enrolment_token& token, const util::json& asked);
  answer leave(const std::string& edge, const util::json& asked);
  /// The settings and that edge's keys, which only its host can read.
  [[nodiscard]] answer files_for(const cluster::settings_file& file, const cluster::node_section& edge,
                                 const enrolment_token& token) const;

  std::filesystem::path cluster_json_;
  std::function<void()> after_removal_;
  std::filesystem::path settings_;
  std::string secret_;   // of the edges' tokens
  std::mutex changing_;  // the folder, and the cluster's roster
  http::http_server server_;
  io::workers workers_;
};

}  // namespace touchline::ctl
