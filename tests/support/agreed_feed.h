// What the origins have agreed on, filled by hand, for the real code that ships it to the sites.
#pragma once

#include <algorithm>
#include <map>

#include "feed/origin/source.h"
#include "util/bytes.h"

namespace touchline::feed {

class agreed_feed : public source {
 public:
  [[nodiscard]] bool current() const override { return vouching; }
  [[nodiscard]] std::optional<millis> confirmed_ms() const override { return last_read_ms; }
  [[nodiscard]] std::vector<match_head> heads() const override { return matches; }
  [[nodiscard]] std::optional<match_head> head(match_id match) const override {
    const auto found =
        std::ranges::find(matches, match, [](const match_head& each) { return each.info.id(); });
    return found == matches.end() ? std::nullopt : std::optional(*found);
  }
  [[nodiscard]] std::shared_ptr<const model::seal> find(match_id match,
                                                        segment_number number) const override {
    const auto found = seals.find({match, number});
    return found == seals.end() ? nullptr : found->second;
  }
  void read(std::string_view hash, std::function<void(shared_bytes)> done) override {
    done(blobs[std::string(hash)]);
  }
  void watch(std::function<void(match_id)> on_change) override { watchers[starting] = std::move(on_change); }

  /// Gives its hash.
  std::string store(const std::string& bytes) {
    std::string hash = util::sha256(bytes);
    blobs[hash] = share(bytes);
    return hash;
  }

  bool vouching = true;
  std::optional<millis> last_read_ms;  // if not at this moment
  std::vector<match_head> matches;
  std::map<std::pair<match_id, segment_number>, std::shared_ptr<const model::seal>> seals;
  std::map<std::string, shared_bytes> blobs;
  std::map<node_id, std::function<void(match_id)>> watchers;
  node_id starting = 0;  // the origin that is being built
};

}  // namespace touchline::feed
