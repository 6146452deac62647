// Requests between nodes about the archive. Their bytes wait behind those of every other channel.
// However many callers make the same request, one call is open for it.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "feed/archive.pb.h"
#include "model/types.h"
#include "rpc/call.h"

namespace touchline::feed {

class archive_link {
 public:
  /// The bytes are null unless they were found.
  using callback = std::function<void(archive::outcome, const shared_bytes&)>;
  using server = std::function<void(node_id from, const archive::request&, callback)>;

  /// After this long nobody is waiting for an answer.
  static constexpr millis timeout_ms = 4000;

  archive_link(util::scheduler& clock, rpc::transport& peers, server serve);

  /// Tries the nodes in turn. `done` runs before this returns if there are none, or too many calls are open.
  void ask(const archive::request& asked, std::vector<node_id> nodes, callback done) {
    ask_among(asked, [nodes = std::move(nodes)] { return nodes; }, std::move(done));
  }
  /// The same, of a list that may change meanwhile.
  void ask_among(const archive::request& asked, std::function<std::vector<node_id>()> nodes, callback done);

 private:
  struct open_call {
    std::string key;
    std::string hash;  // that the answer must have, if it is known
    std::vector<callback> waiting;
    std::optional<rpc::call> call;
    bool all_lack = true;  // of those that have answered
  };

  [[nodiscard]] bool rest_are_out_of_reach(const open_call& open) const;
  void on_request(node_id from, const archive::packet& packet);
  void on_answer(node_id from, archive::packet& packet);
  void finish(std::uint64_t id, archive::outcome result, const shared_bytes& bytes);

  util::scheduler& clock_;
  rpc::transport& peers_;
  server serve_;
  rpc::call_table<open_call> calls_;
  std::map<std::string, std::uint64_t> ids_;  // by key
  std::set<std::pair<node_id, std::uint64_t>> serving_;
};

}  // namespace touchline::feed
