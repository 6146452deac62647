#include "origin/metadata/match_metadata.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "feed/packing.h"
#include "model/seal_blobs.h"
#include "origin/metadata/stretch_times.h"

namespace touchline::origin {

bool match_metadata::absorb(const record_key& key, const key_value& entry, millis now_ms) {
  bool valid = true;
  if (key.kind == record::video_head && entry.modified > video_at_) {
    valid = absorb_video_head(entry, now_ms);
  } else if (key.kind == record::event_head && entry.modified > events_at_) {
    valid = events_.ParseFromString(entry.value);
    events_at_ = valid ? entry.modified : events_at_;
  } else if (key.kind == record::seal && key.index >= seals_held_to_) {
    auto parsed = std::make_shared<stored_seal>();
    valid = parsed->ParseFromString(entry.value);
    if (valid) {
      seals_.emplace(static_cast<segment_number>(key.index), std::move(parsed));
    }
  } else if (key.kind == record::batch && key.index > loaded_through_ && !batches_.contains(key.index)) {
    valid = absorb_batch(key.index, entry.value);
  } else if (key.kind == record::event_summaries && !video_.retired()) {
    summary_list parsed;
    valid = parsed.ParseFromString(entry.value);
    summaries_.absorb(key.index, valid ? parsed : summary_list());
  }
  advance();
  return valid;
}

bool match_metadata::absorb_video_head(const key_value& entry, millis now_ms) {
  video_head head;
  if (!head.ParseFromString(entry.value) || head.format() != stored_format) {
    return false;
  }
  estimate_stretch_times(head);
  note_edits(head, now_ms);
  video_ = std::move(head);
  video_at_ = entry.modified;
  if (video_.retired()) {
    summaries_ = event_summaries();
  }
  while (!batches_.empty() && batches_.begin()->first <= video_.dropped_events()) {
    event_bytes_ -= batches_.begin()->second.bytes;
    list_hashes_.erase(batches_.begin()->first);
    batches_.erase(batches_.begin());
  }
  return true;
}

void match_metadata::note_edits(const video_head& newer, millis now_ms) {
  if (!exists()) {
    first_seen_ms_ = now_ms;
  }
  for (const auto& [edited, request] : newer.edited_by()) {
    if (const auto known = video_.edited_by().find(edited);
        known == video_.edited_by().end() || known->second != request) {
      edits_seen_ms_[edited] = now_ms;
    }
  }
  // An origin of an older release does not sign its edits.
  const model::catalogue& choices = newer.info().choices();
  if (choices.revision() != video_.info().choices().revision()) {
    std::set<std::string> before;
    for (const model::sponsor& record : video_.info().choices().sponsor_records()) {
      before.insert(record.SerializeAsString());
    }
    for (const model::sponsor& record : choices.sponsor_records()) {
      if (std::cmp_less(record.index(), choices.sponsors_size()) &&
          !before.contains(record.SerializeAsString())) {
        edits_seen_ms_[subject::sponsor(choices.sponsors(static_cast<int>(record.index())))] = now_ms;
      }
    }
  }
  if (newer.encoders().delay_ms() != video_.encoders().delay_ms()) {
    edits_seen_ms_[subject::delay] = now_ms;
  }
  if (newer.init().count() != video_.init().count() || next_number(newer) != next_number(video_)) {
    edits_seen_ms_[subject::init] = now_ms;
  }
}

std::optional<millis> match_metadata::edit_seen_ms(const std::string& subject) const {
  const auto found = edits_seen_ms_.find(subject);
  return found == edits_seen_ms_.end() ? std::nullopt : std::optional(found->second);
}

bool match_metadata::absorb_batch(std::uint64_t first, const std::string& value) {
  stored_batch stored;
  if (!stored.ParseFromString(value) || stored.count() == 0) {
    return false;
  }
  if (event_list list; stored.has_packed_list()) {
    if (!feed::unpack_message(stored.packed_list(), max_packed_list_bytes, list)) {
      return false;
    }
    *stored.mutable_list() = std::move(list);
  }
  batch& added = batches_[first] = {.first = first, .last = first + stored.count() - 1};
  if (stored.has_list()) {
    set_list(added, std::move(*stored.mutable_list()));
  } else {
    added.list_hash = list_hashes_[first] = stored.list_hash();
  }
  return true;
}

void match_metadata::load_batch(std::uint64_t first, const std::string& bytes) {
  event_list list;
  const auto found = batches_.find(first);
  if (found != batches_.end() && !found->second.list && list.ParseFromString(bytes)) {
    set_list(found->second, std::move(list));
    advance();
  }
}

void match_metadata::set_list(batch& target, event_list list) {
  if (static_cast<std::uint64_t>(list.events_size()) == target.last - target.first + 1) {
    target.bytes = list.ByteSizeLong();
    event_bytes_ += target.bytes;
    target.list = std::make_shared<const event_list>(std::move(list));
  }
}

void match_metadata::advance() {
  seals_held_to_ = std::max(seals_held_to_, video_.first());
  while (seals_.contains(seals_held_to_)) {
    ++seals_held_to_;
  }
  recorded_through_ = std::max(recorded_through_, video_.dropped_events());
  while (batches_.contains(recorded_through_ + 1)) {
    recorded_through_ = batches_.at(recorded_through_ + 1).last;
  }
  loaded_through_ = std::max(loaded_through_, video_.dropped_events());
  for (auto next = batches_.find(loaded_through_ + 1); next != batches_.end() && next->second.list;
       next = batches_.find(loaded_through_ + 1)) {
    loaded_through_ = next->second.last;
  }
}

bool match_metadata::update_complete_head() {
  if (complete_head_at_ == video_at_ || !has_all_seals()) {
    return false;
  }
  complete_head_at_ = video_at_;
  complete_head_ = {.info = video_.info(),
                    .first = video_.first(),
                    .next = video_.next(),
                    .init_hash = video_.init().hash(),
                    .init_revision = video_.init().count()};
  if (video_.has_open()) {
    complete_head_->open = std::make_shared<const model::seal>(video_.open());
  }
  seals_.erase(seals_.begin(), seals_.lower_bound(video_.first()));
  return true;
}

std::shared_ptr<const stored_seal> match_metadata::seal(segment_number number) const {
  const auto found = seals_.find(number);
  return found == seals_.end() ? nullptr : found->second;
}

const batch* match_metadata::awaited_batch() const {
  const auto next = batches_.find(loaded_through_ + 1);
  return next == batches_.end() ? nullptr : &next->second;
}

const batch& match_metadata::batch_with(std::uint64_t seq) const {
  if (seq <= video_.dropped_events() || seq > loaded_through_) {
    throw std::out_of_range("an event that it needs is not held here");
  }
  return std::prev(batches_.upper_bound(seq))->second;
}

std::vector<batch> match_metadata::batches_with(std::uint64_t first, std::uint64_t last) const {
  std::vector<batch> found;
  for (std::uint64_t seq = first; seq <= last; seq = found.back().last + 1) {
    found.push_back(batch_with(seq));
  }
  return found;
}

void match_metadata::list_blobs(std::set<std::string>& hashes) const {
  const model::catalogue& choices = video_.info().choices();
  hashes.merge(model::images_named(choices.sponsor_records(), choices.looks()));
  hashes.merge(model::images_named(video_.open().sponsors(), video_.open().looks()));
  for (const auto& [number, stored] : seals_) {
    hashes.merge(model::blobs_named(stored->sealed()));
  }
  for (const model::part& part : video_.open().parts()) {
    hashes.insert(part.hash());
  }
  for (const model::creative& each : video_.info().choices().advertising().creatives()) {
    hashes.insert(each.page_hashes().begin(), each.page_hashes().end());
  }
  for (const staged_segment& segment : video_.encoders().staged()) {
    hashes.insert(segment.hash());
    for (const model::further_base& each : segment.further_bases()) {
      hashes.insert(each.hash());
    }
  }
  const auto list_init = [&hashes](const encoder_init& init) {
    hashes.insert(init.hash());
    for (const encoder_init& member : init.members()) {
      hashes.insert(member.hash());
    }
  };
  std::ranges::for_each(video_.encoders().inits(), list_init);
  for (const encoder_run& run : video_.encoders().runs()) {
    list_init(run.init());
  }
  for (const auto& [first, hash] : list_hashes_) {
    hashes.insert(hash);
  }
  hashes.insert(video_.init().hash());
  hashes.erase("");
}

}  // namespace touchline::origin
