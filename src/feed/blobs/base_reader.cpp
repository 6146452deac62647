#include "feed/blobs/base_reader.h"

namespace touchline::feed {
namespace {

void read_from(follower& feed, std::vector<std::string> hashes, std::size_t next, shared_bytes joined,
               std::function<void(shared_bytes)> done) {
  if (next == hashes.size()) {
    done(std::move(joined));
    return;
  }
  const std::string hash = hashes[next];
  auto append = [&feed, hashes = std::move(hashes), next, joined = std::move(joined),
                 done = std::move(done)](shared_bytes bytes) {
    if (bytes) {
      read_from(feed, hashes, next + 1, joined ? share(*joined + *bytes) : std::move(bytes), done);
    } else {
      done(nullptr);
    }
  };
  if (shared_bytes bytes = feed.held(hash)) {
    append(std::move(bytes));
  } else {
    feed.fetch(hash, std::move(append));
  }
}

}  // namespace

void read_joined(follower& feed, std::vector<std::string> hashes, std::function<void(shared_bytes)> done) {
  read_from(feed, std::move(hashes), 0, nullptr, std::move(done));
}

}  // namespace touchline::feed
