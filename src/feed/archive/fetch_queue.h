// A site's fetches of old video from the origins. They share a link with live video, and priority holds only
// within one connection, so they have a budget of bytes in flight. It halves when the link holds them up, and
// grows while they are quick. One that has waited too long is refused.
#pragma once

#include <deque>

#include "feed/archive/archive_link.h"
#include "rpc/fetch_window.h"

namespace touchline::feed {

class fetch_queue {
 public:
  using fetch = std::function<void(archive_link::callback)>;

  fetch_queue(util::scheduler& clock, const rpc::transport& peers);

  /// Those who give the same key share one fetch.
  void add(const std::string& key, fetch begin, archive_link::callback done);

 private:
  struct entry {
    std::string key;
    fetch begin;
    millis added_ms = 0;
  };

  void advance();
  void on_fetched(std::size_t bytes, millis took_ms, bool began_alone);
  void finish(const std::string& key, archive::outcome result, const shared_bytes& bytes);

  util::scheduler& clock_;
  const rpc::transport& peers_;
  rpc::fetch_window window_;
  std::deque<entry> waiting_;
  std::map<std::string, std::vector<archive_link::callback>> callers_;
  millis unloaded_ms_ = 0;  // the quickest fetch since one last began alone
  util::timer timer_;
};

}  // namespace touchline::feed
