// Gets bases that are not in memory. However many ask for one, a single call is open for it.
#pragma once

#include <map>
#include <optional>

#include "feed/blobs/blob_cache.h"
#include "feed/relay/heartbeats.h"
#include "rpc/call.h"
#include "util/metrics.h"

namespace touchline::feed {

class blob_fetcher {
 public:
  using callback = std::function<void(shared_bytes)>;

  blob_fetcher(util::scheduler& clock, rpc::transport& peers, const blob_cache& blobs,
               const heartbeats& beats)
      : clock_(clock), peers_(peers), blobs_(blobs), beats_(beats) {}

  /// `done` runs before this returns if the bytes are in memory, or too much is being fetched already.
  void fetch(std::string_view hash, callback done, fetch_route route = fetch_route::quickest);
  /// That node has sent a corrupt copy, so others are asked first, and at once.
  void fetch_again(const std::string& hash, node_id suspect);
  void arrived(const std::string& hash, const shared_bytes& bytes);

 private:
  struct pending_fetch {
    std::vector<callback> waiting;
    fetch_route route{};
    std::optional<node_id> suspect;
    std::optional<rpc::call> call;
  };

  [[nodiscard]] rpc::call_options call_for(const std::string& hash, const pending_fetch& pending) const;
  void give_up(const std::string& hash);

  util::scheduler& clock_;
  rpc::transport& peers_;
  const blob_cache& blobs_;
  const heartbeats& beats_;
  std::map<std::string, pending_fetch> fetches_;
  std::size_t last_base_bytes_ = 0;  // the best guess at the size of the next
  prometheus::Counter& failures_ =
      util::counter("touchline_base_fetch_failures_total", "Base segments that nobody supplied in time.");
};

}  // namespace touchline::feed
