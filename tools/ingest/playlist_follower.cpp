#include "ingest/playlist_follower.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "media/scte35.h"
#include "util/assert.h"
#include "util/log.h"

namespace touchline::ingest {
namespace {

constexpr std::int64_t min_poll_period_us = 250'000;
constexpr std::int64_t max_poll_period_us = 5'000'000;
/// A playlist that is no further behind, with bytes that we have had, is waited for. If it was a restart
/// after all, that costs only a slate that viewers have seen.
constexpr std::int64_t max_cache_lag_us = 60'000'000;
constexpr std::int64_t max_segments_in_hand = 3;
constexpr std::size_t max_hashes = 10'000;

std::int64_t longest_us(const std::vector<listed_segment>& listed) {
  return std::ranges::max_element(listed, {}, &listed_segment::duration_us)->duration_us;
}

/// Without the folders and the query, which may hold a token that changes with each poll.
std::string_view file_name(std::string_view uri) {
  uri = uri.substr(0, uri.find('?'));
  return uri.substr(uri.rfind('/') + 1);
}

}  // namespace

std::deque<due_segment> playlist_follower::update(const media_playlist& playlist, std::int64_t asked_us) {
  const std::vector<listed_segment>& listed = playlist.segments;
  if (listed.empty()) {
    return {};
  }
  if (known_.empty()) {
    return take(listed, joining_index(playlist), true, asked_us);
  }
  if (is_contradicted(listed)) {
    // If the newest segment is still there under another number, only the numbers have changed.
    const auto newest =
        std::ranges::find_if(listed, [&last = known_.back().media](const listed_segment& each) {
          return each.media.uri == last.uri && each.media.range == last.range;
        });
    if (newest != listed.end()) {
      number_anew();
      return take(listed, newest - listed.begin() + 1, true, asked_us);
    }
  }
  if (has_restarted(playlist, asked_us)) {
    log::info("the input's playlist has started again");
    number_anew();
    return take(listed, rejoining_index(playlist, asked_us), false, asked_us);
  }
  if (listed.back().number < known_.back().number) {
    return {};
  }
  const std::int64_t next = known_.back().number + 1 - listed.front().number;
  if (next < 0) {
    log::warn("the input's playlist has skipped some segments", {{"segments", -next}});
  }
  return take(listed, std::max<std::int64_t>(next, 0), next >= 0 && !setback_, asked_us);
}

void playlist_follower::rename(due_segment& due) const {
  const auto same = std::ranges::find(known_, due.listed.number, &listed_segment::number);
  if (due.numbering == numbering_ && same != known_.end()) {
    due.listed.media = same->media;
    due.listed.init = same->init;
  }
}

void playlist_follower::note_fetched(const due_segment& due, std::uint64_t hash) {
  TOUCHLINE_ASSERT(sample_ != nullptr);
  if (due.numbering == numbering_) {
    hashes_[due.listed.number] = hash;
  }
  if (hashes_.size() > max_hashes) {
    hashes_.erase(hashes_.begin());
  }
}

void playlist_follower::number_anew() {
  ++numbering_;
  hashes_.clear();
}

/// By the newest of its segments whose number we have had.
playlist_follower::evidence playlist_follower::compare(const std::vector<listed_segment>& listed) {
  const auto had = std::find_if(listed.rbegin(), listed.rend(),
                                [this](const listed_segment& each) { return hashes_.contains(each.number); });
  if (had == listed.rend()) {
    return evidence::none;
  }
  const std::optional<std::uint64_t> hash = sample_(*had);
  if (!hash) {
    return evidence::unreadable;
  }
  return hash == hashes_.at(had->number) ? evidence::same_bytes : evidence::other_bytes;
}

std::int64_t playlist_follower::poll_period_us() const {
  return std::clamp(known_.empty() ? 0 : known_.back().duration_us / 2, min_poll_period_us,
                    max_poll_period_us);
}

/// A number has been given to another file.
bool playlist_follower::is_contradicted(const std::vector<listed_segment>& listed) const {
  return std::ranges::any_of(listed, [this](const listed_segment& each) {
    const std::int64_t index = each.number - known_.front().number;
    return index >= 0 && index < std::ssize(known_) &&
           (file_name(known_[index].media.uri) != file_name(each.media.uri) ||
            known_[index].media.range != each.media.range);
  });
}

bool playlist_follower::has_restarted(const media_playlist& playlist, std::int64_t asked_us) {
  const std::int64_t last_number = playlist.segments.back().number;
  const bool is_renamed = is_contradicted(playlist.segments);
  const bool is_behind = last_number < known_.back().number;
  // A packager that has started again counts from the beginning, and makes video no faster than it is played,
  // once it has sent what it had in hand. One that carries its count on has lost its older segments.
  const std::int64_t segment_us = std::max<std::int64_t>(longest_us(playlist.segments), 1);
  const std::int64_t made_since = (asked_us - news_at_us_ + (segment_us / 2)) / segment_us;
  const bool may_be_new_run = last_number < made_since + (is_renamed ? max_segments_in_hand : 0) ||
                              (is_renamed && playlist.segments.size() < known_.size());
  if (!is_behind && !may_be_new_run && (!is_renamed || !hashes_.empty())) {
    return false;
  }
  const evidence found = compare(playlist.segments);
  if (found == evidence::other_bytes ||
      (found == evidence::none && (is_renamed || last_number < known_.front().number))) {
    return true;
  }
  const std::int64_t behind_us = (known_.back().number - last_number) * longest_us(playlist.segments);
  if (!is_behind || (found == evidence::same_bytes && behind_us <= max_cache_lag_us && !playlist.ended)) {
    return false;
  }
  // A slate may have the same bytes in each run. But so old a copy is soon replaced, while a restarted
  // packager's stays behind as it grows.
  setback_ = setback_.value_or(setback{last_number, asked_us});
  return playlist.ended || (last_number > setback_->last_number &&
                            asked_us - setback_->asked_us >= 2 * longest_us(playlist.segments));
}

std::int64_t playlist_follower::joining_index(const media_playlist& playlist) const {
  const std::int64_t count = std::ssize(playlist.segments);
  return playlist.ended && known_.empty()
             ? 0
             : std::clamp<std::int64_t>(live_start_index_ + (live_start_index_ < 0 ? count : 0), 0,
                                        count - 1);
}

/// All that has been made since the last segment is taken, but not another packager's long window.
std::int64_t playlist_follower::rejoining_index(const media_playlist& playlist, std::int64_t asked_us) const {
  std::int64_t index = joining_index(playlist);
  for (std::int64_t missed_us = asked_us - news_at_us_; index > 0 && missed_us > 0;) {
    missed_us -= playlist.segments[--index].duration_us;
  }
  return index;
}

/// Those from before the playlist's start move to another segment with each poll, and are not new.
void playlist_follower::note_late_splices(std::span<const listed_segment> taken) {
  std::int64_t age_us = 0;
  for (const listed_segment& now : taken | std::views::reverse) {
    age_us += now.duration_us;
    const std::int64_t index = known_.empty() ? -1 : now.number - known_.front().number;
    for (const media::splice& each : now.splices) {
      const auto is_same = [&each](const media::splice& had) {
        return had.type() == each.type() && media::may_be_one_event(had, each) &&
               std::abs(had.time_ms() - each.time_ms()) <= media::splice_tolerance_ms;
      };
      if (index >= 0 && index < std::ssize(known_) && (&now != &taken.front() || each.time_ms() >= 0) &&
          std::ranges::none_of(known_[index].splices, is_same)) {
        late_splices_.emplace_back(each).set_time_ms(each.time_ms() - (age_us / 1000));
      }
    }
  }
}

std::deque<due_segment> playlist_follower::take(const std::vector<listed_segment>& listed, std::int64_t first,
                                                bool follows, std::int64_t asked_us) {
  std::deque<due_segment> due;
  // Had the newest been listed for longer than a segment lasts, there would be another.
  std::int64_t offered_us = asked_us - longest_us(listed);
  for (std::int64_t index = std::ssize(listed) - 1; index >= first; --index) {
    due.push_front({listed[index], std::max(offered_us, known_at_us_.value_or(offered_us)), numbering_});
    offered_us -= listed[index].duration_us;
  }
  follows_ = follows_ && follows;
  if (follows_) {
    note_late_splices(std::span(listed).first(first));
  }
  if (!due.empty()) {
    std::vector<media::splice>& splices = due.front().listed.splices;
    splices.insert(splices.begin(), late_splices_.begin(),
                   follows_ ? late_splices_.end() : late_splices_.begin());
    late_splices_.clear();
    due.front().listed.discontinuity |= !std::exchange(follows_, true);
    news_at_us_ = asked_us;
  }
  known_ = listed;
  known_at_us_ = asked_us;
  setback_.reset();
  return due;
}

}  // namespace touchline::ingest
