// Gets bases that are not in memory. However many ask for one, a single request is out for it at a time.
#pragma once

#include <map>

#include "feed/blob_cache.h"
#include "feed/heartbeats.h"

namespace touchline::feed {

class blob_fetcher {
 public:
  using callback = std::function<void(shared_bytes)>;

  blob_fetcher(util::scheduler& clock, rpc::transport& peers, const blob_cache& blobs,
               const heartbeats& beats)
      : clock_(clock), peers_(peers), blobs_(blobs), beats_(beats) {}

  /// `done` runs before this returns if the bytes are in memory, or too much is being fetched already.
  void fetch(std::string_view hash, callback done);
  void arrived(const std::string& hash, const shared_bytes& bytes);

 private:
  struct search {
    explicit search(util::scheduler& clock) : retry(clock) {}
    std::vector<callback> waiting;
    std::size_t tries = 0;
    util::timer retry;
  };

  void try_next(const std::string& hash);

  util::scheduler& clock_;
  rpc::transport& peers_;
  const blob_cache& blobs_;
  const heartbeats& beats_;
  std::map<std::string, search> searches_;
};

}  // namespace touchline::feed
