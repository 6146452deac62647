#include "edge/rewind/long_timelines.h"

#include <algorithm>
#include <ranges>

#include "feed/retention.h"
#include "model/replay.h"

namespace touchline::edge {
namespace {

namespace archive = feed::archive;
using seal_list = std::deque<std::shared_ptr<const feed::held_seal>>;

constexpr std::size_t max_outline_bytes = std::size_t{64} << 20;
/// In memory, of a seal and of each of its tracks.
constexpr std::size_t message_bytes = 600;
constexpr millis idle_ms = 300'000;
constexpr feed::page_number pages_at_once = 64;
/// A player that starts at the oldest listed segment must have time to fetch it.
constexpr std::uint64_t unlisted_end_ms = 60'000;

void strip(model::seal& sealed) {
  std::string().swap(*sealed.mutable_figures());
  google::protobuf::RepeatedPtrField<model::sponsor>().Swap(sealed.mutable_sponsors());
  google::protobuf::RepeatedPtrField<model::part>().Swap(sealed.mutable_parts());
}

bool may_be_first(const feed::match& match, const model::seal& sealed, std::uint64_t margin_ms) {
  if (!model::has_archive(match.info)) {
    millis behind_ms = 0;
    for (const auto& later :
         match.seals | std::views::reverse | std::views::take(match.next() - 1 - sealed.number())) {
      behind_ms += later->sealed.duration_ms();
    }
    return behind_ms + margin_ms <= feed::retention_ms;
  }
  return sealed.played_ms() + model::rewind_ms(match.info) - margin_ms >= match.newest_seal().played_ms();
}

/// Segments that never reached the archive are listed as gaps, which share out the time that they took.
void fill_hole(seal_list& seals, const model::seal& after) {
  const model::seal before = seals.back()->sealed;
  const std::uint64_t start_ms = before.played_ms() + before.duration_ms();
  const std::uint64_t count = after.number() - before.number() - 1;
  for (std::uint64_t index = 0; index < count; ++index) {
    const auto played_ms = [&](std::uint64_t at) {
      return start_ms + ((after.played_ms() - start_ms) * at / count);
    };
    const std::uint64_t later_ms = played_ms(index) - before.played_ms();
    const auto place = [&](auto& media) {
      media.set_duration_ms(played_ms(index + 1) - played_ms(index));
      media.set_duration_ticks(std::uint64_t{media.duration_ms()} * media.timescale() / 1000);
      media.set_media_time(media.media_time() + (later_ms * media.timescale() / 1000));
    };
    model::seal gap = before;
    gap.set_number(before.number() + 1 + index);
    gap.set_time_ms(before.time_ms() + static_cast<millis>(later_ms));
    if (gap.tracks().empty()) {
      model::track_media& own = *gap.add_tracks()->mutable_media();
      own.set_timescale(gap.timescale());
      own.set_media_time(gap.media_time());
      *own.mutable_retimings() = gap.retimings();
    }
    gap.mutable_tracks(0)->set_absent(true);
    place(gap);
    for (model::track& each : *gap.mutable_tracks()) {
      each.mutable_media()->clear_hashes();
      place(*each.mutable_media());
    }
    seals.push_back(std::make_shared<const feed::held_seal>(std::move(gap)));
  }
}

}  // namespace

long_timelines::long_timelines(util::scheduler& clock, feed::follower& feed)
    : clock_(clock),
      feed_(feed),
      outlines_(clock, max_outline_bytes),
      turn_(clock, util::priority::upkeep),
      sweep_(clock, util::priority::upkeep) {
  sweep_.every(idle_ms / 10, [this] { outlines_.drop_unused_for(idle_ms); });
}

void long_timelines::read(const feed::match& match, extent wanted, callback done) {
  const segment_number oldest = model::has_archive(match.info) ? match.newest_seal().first_archived()
                                                               : match.seals.front()->sealed.number();
  const segment_number start = std::min(std::max(wanted.start, oldest), match.next() - 1);
  enqueue(std::make_shared<reading>(
      reading{match, start, wanted.until, wanted.to_the_edge ? 0 : unlisted_end_ms, std::move(done)}));
}

void long_timelines::enqueue(std::shared_ptr<reading> job) {
  // Those who are already playing ask for little, and go first.
  const bool is_short = job->until < job->next + feed::page_segments;
  ready_.insert(is_short ? ready_.begin() : ready_.end(), std::move(job));
  if (!turn_.pending()) {
    turn_.once(0, [this] { work(); });
  }
}

void long_timelines::work() {
  const millis until_ms = clock_.now_ms() + (util::priority_arbiter::slice_us / 1000);
  while (!ready_.empty() && clock_.now_ms() < until_ms) {
    std::shared_ptr<reading> job = std::move(ready_.front());
    ready_.pop_front();
    if (advance(job)) {
      ready_.push_front(std::move(job));
    }
  }
  if (!ready_.empty()) {
    turn_.once(0, [this] { work(); });
  }
}

bool long_timelines::advance(const std::shared_ptr<reading>& job) {
  if (job->failed || job->match.seals.empty()) {
    job->done(nullptr);
    return false;
  }
  const auto is_complete = [&job] {
    return job->next >= job->match.next() || (job->next > job->until && !job->seals.empty());
  };
  const auto take = [&](const auto& seals) {
    for (const std::shared_ptr<const feed::held_seal>& held : seals) {
      if (!held || held->sealed.number() < job->next || is_complete()) {
        continue;
      }
      job->next = held->sealed.number() + 1;
      if (!job->seals.empty() && job->seals.back()->sealed.number() + 2 != job->next) {
        fill_hole(job->seals, held->sealed);
      }
      if (!job->seals.empty() || may_be_first(job->match, held->sealed, job->margin_ms)) {
        job->seals.push_back(held);
      }
    }
  };
  const feed::page_number page = archive::page_of(job->next);
  const segment_number first_live = job->match.seals.front()->sealed.number();
  if (job->next >= first_live || !model::has_archive(job->match.info)) {
    take(job->match.seals);
  } else if (const outline found = outline_of(*job, page)) {
    take(*found);
    job->next = std::max(job->next, std::min((page + 1) * feed::page_segments, first_live));
  } else {
    fetch_from(job, page);
    return false;
  }
  if (!is_complete()) {
    return true;
  }
  const feed::match longer{.info = job->match.info,
                           .seals = std::move(job->seals),
                           .open = job->match.open,
                           .newest_init = job->match.newest_init};
  job->done(longer.seals.empty() ? nullptr : &longer);
  return false;
}

long_timelines::outline long_timelines::outline_of(reading& job, feed::page_number page) {
  const page_key key{model::watched_match(job.match.info), page};
  const auto fetched = job.fetched.extract(page);
  if (const outline* kept = outlines_.find(key)) {
    return *kept;
  }
  if (!fetched) {
    return nullptr;
  }
  std::optional<archive::page> seals =
      fetched.mapped() ? archive::unpack(*fetched.mapped()) : archive::page();
  const auto made = std::make_shared<feed::held_page>();
  if (!seals) {
    job.failed = true;
    return made;
  }
  std::size_t bytes = message_bytes;
  for (model::seal& sealed : *seals->mutable_seals()) {
    strip(sealed);
    bytes += message_bytes * (1 + sealed.tracks_size());
    made->push_back(std::make_shared<const feed::held_seal>(std::move(sealed)));
  }
  if (!made->empty()) {  // a lost page may be put back
    outlines_.put(key, made, bytes);
  }
  return made;
}

void long_timelines::fetch_from(const std::shared_ptr<reading>& job, feed::page_number first) {
  const auto one_less = [this, job] {
    if (--job->awaited == 0) {
      enqueue(job);
    }
  };
  const feed::page_number last =
      std::min(std::clamp(archive::page_of(job->until), first, first + pages_at_once - 1),
               archive::page_of(job->match.seals.front()->sealed.number() - 1));
  job->awaited = 1;
  for (feed::page_number page = first; page <= last; ++page) {
    ++job->awaited;
    feed_.archive()->read_page(job->match, page, [=](archive::outcome result, const shared_bytes& bytes) {
      job->failed = job->failed || result == archive::failed;
      job->fetched[page] = bytes;
      one_less();
    });
  }
  one_less();
}

}  // namespace touchline::edge
