// The seals of a match from any moment to its newest, for manifests that go back further than the live store.
// It works in short slices, in time that nothing else wants, and its callbacks run in that time too.
#pragma once

#include <deque>

#include "feed/archive/archive_access.h"
#include "feed/archive/page.h"
#include "util/lru_cache.h"

namespace touchline::edge {

class long_timelines {
 public:
  /// Gets a copy of the match that has those seals, less what no manifest needs. It is null if the archive
  /// could not be read, and lasts only for the call.
  using callback = std::function<void(const feed::match*)>;

  long_timelines(util::scheduler& clock, feed::follower& feed);

  struct extent {
    segment_number start = 0;
    segment_number until = 0;
    /// It may begin at the window's very edge: its player is there already, or the window no longer moves.
    /// Every reload of one list must say the same, or the list would gain segments at its head.
    bool to_the_edge = false;
  };

  /// The match must have a seal. The timeline begins at `start`, or at the nearest segment that viewers may
  /// have. It ends at `until` or at the newest, but always has one seal.
  void read(const feed::match& match, extent wanted, callback done);

 private:
  using page_key = std::pair<match_id, feed::page_number>;
  using outline = std::shared_ptr<const feed::held_page>;  // empty for a page that the archive lacks
  struct reading {
    const feed::match& match;
    segment_number next;
    segment_number until;
    std::uint64_t margin_ms;
    callback done;
    std::deque<std::shared_ptr<const feed::held_seal>> seals;
    std::map<feed::page_number, shared_bytes> fetched;  // null for a page that the archive lacks
    std::size_t awaited = 0;
    bool failed = false;
  };

  void enqueue(std::shared_ptr<reading> job);
  void work();
  /// Takes one page further. False once it has finished, or must wait.
  bool advance(const std::shared_ptr<reading>& job);
  outline outline_of(reading& job, feed::page_number page);
  void fetch_from(const std::shared_ptr<reading>& job, feed::page_number first);

  util::scheduler& clock_;
  feed::follower& feed_;
  util::lru_cache<page_key, outline> outlines_;
  std::deque<std::shared_ptr<reading>> ready_;
  util::timer turn_;
  util::timer sweep_;
};

}  // namespace touchline::edge
