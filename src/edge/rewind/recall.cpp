#include "edge/rewind/recall.h"

#include <ranges>

#include "edge/delivery/availability.h"
#include "edge/routes/counting_players.h"
#include "edge/routes/kept_request.h"
#include "feed/archive/archive_access.h"
#include "feed/archive/page.h"
#include "manifest/track_source.h"
#include "model/replay.h"
#include "model/tracks.h"

namespace touchline::edge {
namespace {

namespace archive = feed::archive;
using shared_request = std::shared_ptr<const kept_request>;

void refuse_lost(const session_request& request, segment_number number) {
  if (!passed_over(request, number)) {
    refuse(request.reply, availability::lost, request.match);
  }
}

/// A composite has a deadline, after which it is plain. That must not start to run while its base is fetched.
void read_bases(feed::follower& feed, const shared_request& kept, segment_number number,
                std::vector<std::string> hashes, const request_handler& then) {
  std::erase_if(hashes, [&feed](const std::string& hash) { return feed.held(hash) != nullptr; });
  if (hashes.empty()) {
    then(as_listed(kept->get(), number));
    return;
  }
  const std::string hash = std::move(hashes.back());
  hashes.pop_back();
  feed.archive()->read_blob(kept->get().match, number, hash,
                            [=, &feed](archive::outcome result, const shared_bytes& bytes) {
                              if (bytes) {
                                read_bases(feed, kept, number, hashes, then);
                              } else if (result == archive::absent) {
                                refuse_lost(kept->get(), number);
                              } else {
                                refuse(kept->get().reply, availability::archived, kept->get().match);
                              }
                            });
}

}  // namespace

const model::seal* find_seal(const feed::match& match, absl::FunctionRef<bool(const model::seal&)> passes) {
  if (match.open_parts() > 0 && passes(match.open->sealed)) {
    return &match.open->sealed;
  }
  for (const auto& held : match.seals | std::views::reverse) {
    if (passes(held->sealed)) {
      return &held->sealed;
    }
  }
  for (const auto& [number, page] : match.recalled | std::views::reverse) {
    for (const auto& held : page | std::views::reverse) {
      if (held && passes(held->sealed)) {
        return &held->sealed;
      }
    }
  }
  return nullptr;
}

session_request as_listed(session_request request, std::uint64_t number) {
  if (const auto held =
          request.track == 0 ? nullptr : request.match.find(static_cast<segment_number>(number))) {
    request.track = manifest::source_of(held->sealed, request.track, request.match.newest_seal()).track;
  }
  return request;
}

void with_old_segment(const edge_context& edge, const session_request& request, segment_number number,
                      request_handler then, bool with_video) {
  const auto kept = std::make_shared<const kept_request>(request);
  const auto with_seal = [&feed = edge.feed, kept, number, with_video,
                          then = std::move(then)](archive::outcome result) {
    const session_request asked = as_listed(kept->get(), number);
    if (result == archive::absent) {
      refuse_lost(kept->get(), number);
    } else if (with_video && availability_of(asked.match, number, true) == availability::present) {
      read_bases(feed, kept, number, model::base_hashes(asked.match.find(number)->sealed, asked.track), then);
    } else {
      then(asked);
    }
  };
  if (!model::has_archive(request.match.info) ||
      request.match.next() - number <= request.match.seals.size() ||
      availability_of(request.match, number, true) == availability::too_old) {
    with_seal(archive::found);
  } else {
    edge.feed.archive()->recall(request.match, number, with_seal);
  }
}

void with_names(const edge_context& edge, const session_request& request, std::vector<std::string> names,
                const request_handler& then) {
  std::erase_if(names, [&match = request.match](const std::string& name) {
    return name.empty() || !model::has_archive(match.info) ||
           find_seal(match, [&](const model::seal& each) { return archive::names_in(each).contains(name); });
  });
  if (names.empty()) {
    then(request);
    return;
  }
  const std::string name = std::move(names.back());
  names.pop_back();
  edge.feed.archive()->recall_named(
      request.match, name,
      [=, kept = std::make_shared<const kept_request>(request)](archive::outcome result) {
        result == archive::failed ? refuse(kept->get().reply, availability::archived, kept->get().match)
                                  : with_names(edge, kept->get(), names, then);
      });
}

}  // namespace touchline::edge
