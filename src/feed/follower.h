// An edge's copy of the feed: the matches, and the last five minutes of each.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "model/match.pb.h"
#include "model/types.h"

namespace touchline::feed {

constexpr millis retention_ms = 300'000;
/// An ended match keeps its last five minutes for as long as its sessions work.
constexpr millis ended_retention_ms = 3'600'000;

struct held_seal {
  model::seal sealed;
  millis arrived_ms = 0;        // when this site first held the base, in cluster time
  millis arrived_local_ms = 0;  // the same moment by this node's monotonic clock
};

/// The archive (feed/archive) holds a match's seals in pages of this many. Only its last page is shorter.
constexpr segment_number page_segments = 32;
using page_number = std::uint32_t;
using held_page = std::vector<std::shared_ptr<const held_seal>>;

class archive_access;

/// Its address is stable for the life of the follower.
struct match {
  /// It shows the end only once the last seal is here.
  model::match_info info;
  /// As of its end, while that waits for the last seals.
  std::optional<model::match_info> ending;
  /// Consecutive numbers, ending at the newest. Anything before the first is past retention.
  std::deque<std::shared_ptr<const held_seal>> seals;
  /// The newest segment that has been heard of between its first part and its last.
  std::shared_ptr<const held_seal> open;
  shared_bytes newest_init;  // null if none has been published
  /// The pages of its archive that viewers here have lately asked for.
  std::map<page_number, held_page> recalled;

  /// Says whether and when it has ended, whichever seals are here.
  [[nodiscard]] const model::match_info& as_ended() const { return ending ? *ending : info; }
  /// One past the newest.
  [[nodiscard]] segment_number next() const { return seals.empty() ? 0 : seals.back()->sealed.number() + 1; }
  /// An empty one if there is none.
  [[nodiscard]] const model::seal& newest_seal() const {
    return seals.empty() ? model::seal::default_instance() : seals.back()->sealed;
  }
  [[nodiscard]] std::shared_ptr<const held_seal> find(segment_number number) const {
    if (number < next() && next() - number <= seals.size()) {
      return seals[seals.size() - (next() - number)];
    }
    const auto page = recalled.find(number / page_segments);
    return number < next() && page != recalled.end() ? page->second.at(number % page_segments) : nullptr;
  }
  /// How many parts of segment next() have come.
  [[nodiscard]] int open_parts() const {
    return open && open->sealed.number() == next() ? open->sealed.parts_size() : 0;
  }
  /// Parts are counted from 1, and 0 is the whole segment. Every part of a closed segment has come or never
  /// will.
  [[nodiscard]] bool has_come(segment_number number, int part) const {
    return number < next() || (part != 0 && number == next() && part <= open_parts());
  }
  /// The segment has closed without that part.
  [[nodiscard]] bool lacks_part(segment_number number, int part) const {
    const auto held = part == 0 ? nullptr : find(number);
    return held && part > held->sealed.parts_size();
  }
  [[nodiscard]] std::shared_ptr<const held_seal> find_or_open(segment_number number) const {
    return number == next() && open_parts() > 0 ? open : find(number);
  }
};

class follower {
 public:
  virtual ~follower() = default;

  /// An origin's heartbeat has come, by any route, in the last 700 ms, and this node holds all that it named,
  /// apart from a base so large that it may still be on its way (100 ms a MiB).
  [[nodiscard]] virtual bool current() const = 0;
  /// By the monotonic clock. Every match, segment, end, deletion and change of sponsors that an origin
  /// confirmed before then is known here. Nothing until this process has heard that from another node: what
  /// it has then comes from its disk, and may be of any age.
  [[nodiscard]] virtual std::optional<millis> confirmed_ms() const = 0;

  /// A deleted match is found by its id, and not by its name.
  [[nodiscard]] virtual const match* find(match_id id) const = 0;
  [[nodiscard]] virtual const match* find(std::string_view name) const = 0;

  /// A base or an initialisation segment, by hash, if it is in memory. The newest few always are.
  [[nodiscard]] virtual shared_bytes held(std::string_view hash) const = 0;
  /// Gets one from a site peer or an origin. Null if none has it within a second.
  virtual void fetch(std::string_view hash, std::function<void(shared_bytes)> done) = 0;
  /// The same for a blob that every edge wants and no viewer waits for. It crosses to the site once.
  virtual void fetch_ahead(std::string_view hash, std::function<void(shared_bytes)> done) {
    fetch(hash, std::move(done));
  }

  /// Null where there is no archive to read.
  [[nodiscard]] virtual archive_access* archive() { return nullptr; }

  /// The 16 bytes of a seal's key. Nothing if this node lacks the key that it is wrapped under.
  [[nodiscard]] virtual std::optional<std::string> unwrap(const model::content_key& /*key*/) const {
    return std::nullopt;
  }

  /// Runs when a match appears, gains segments or parts, or ends, after the feed has been passed on to the
  /// site.
  virtual void watch(std::function<void(const match&)> on_change) = 0;
};

}  // namespace touchline::feed
