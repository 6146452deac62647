#include "feed/match_replica.h"

#include <algorithm>
#include <utility>

#include "model/replay.h"
#include "model/seal_blobs.h"
#include "model/tracks.h"

namespace touchline::feed {
namespace {

constexpr std::size_t pinned_bases = 4;
constexpr std::size_t max_early_seals = 256;

}  // namespace

wire::head match_replica::match_copy::head() const {
  wire::head at;
  at.set_match(shown.info.id());
  at.set_first(next - static_cast<segment_number>(shown.seals.size()));
  at.set_next(next);
  at.set_init_revision(init_revision);
  at.set_catalogue_revision(shown.info.choices().revision());
  at.set_timed_stretches(shown.info.stretch_starts_ms_size());
  return at;
}

bool match_replica::apply(const wire::update& update) {
  bool news = false;
  for (const wire::match_entry& entry : update.matches()) {
    news |= apply(entry);
  }
  for (const wire::shipped_seal& shipped : update.seals()) {
    news |= apply(shipped);
  }
  return (update.has_open() && apply_open(update.open())) || news;
}

bool match_replica::apply(const wire::match_entry& entry) {
  const match_id id = entry.info().id();
  const auto [place, added] = copies_.try_emplace(id);
  match_copy& copy = place->second;
  if (added) {
    copy.shown.info = entry.info();
    copy.shown.info.clear_ended_ms();
    copy.shown.info.clear_segment_count();
    copy.shown.info.clear_result();
    copy.shown.info.clear_deleted();
    names_.add(entry.info());
    live_.insert(id);
  }
  const bool new_init = entry.at().init_revision() > copy.init_revision;
  if (new_init) {
    copy.init_revision = entry.at().init_revision();
    copy.init_hash = entry.init_hash();
    copy.shown.newest_init = blobs_.find(copy.init_hash);
  }
  const bool new_sponsors = entry.info().choices().revision() > copy.shown.info.choices().revision();
  if (new_sponsors) {
    *copy.shown.info.mutable_choices() = entry.info().choices();
  }
  const bool new_stretch = entry.info().stretch_starts_ms_size() > copy.shown.info.stretch_starts_ms_size();
  if (new_stretch) {
    *copy.shown.info.mutable_stretch_starts_ms() = entry.info().stretch_starts_ms();
  }
  // Ends differ only if etcd has lost one, and then the seals that the later of them waits for may be lost
  // too.
  const bool new_end =
      entry.info().ended_ms() != 0 && !copy.ended() &&
      (!copy.shown.ending || entry.info().segment_count() < copy.shown.ending->segment_count());
  if (new_end) {
    copy.shown.ending = entry.info();
  }
  const bool new_deletion = entry.info().deleted() && !copy.shown.info.deleted();
  if (new_deletion) {
    copy.shown.info.set_deleted(true);
    copy.newest_bases.clear();
  }
  if (added || new_deletion) {
    listing_.add(copy.shown.info);
  }
  if (added || new_init || new_sponsors || new_deletion) {
    changed_.insert(id);
  }
  if (model::is_replay(entry.info())) {
    note_replay(entry.info());
  }
  info_version_ += added || new_sponsors || new_end || new_deletion ? 1 : 0;
  skip_to(copy, entry.at().first());
  const bool news = added || new_init || new_sponsors || new_stretch || new_end || new_deletion;
  if (news) {
    touched_.insert(id);
  }
  return news;
}

/// A bill has the rights of its match, whichever of them is heard of first.
void match_replica::note_replay(const model::match_info& info) {
  const match_id watched = model::watched_match(info);
  std::set<match_id>& bills = replays_[watched];
  if (info.replay_of() != 0) {
    bills.insert(info.id());
  }
  if (const match* original = find(watched); original != nullptr && original->info.choices().has_rights()) {
    for (const match_id bill : bills) {
      *copies_.at(bill).shown.info.mutable_choices()->mutable_rights() = original->info.choices().rights();
      touched_.insert(bill);
    }
  }
}

bool match_replica::apply(const wire::shipped_seal& shipped) {
  const auto found = copies_.find(shipped.sealed().match());
  const segment_number number = shipped.sealed().number();
  if (found == copies_.end() || number < found->second.next || found->second.early.contains(number)) {
    return false;
  }
  match_copy& copy = found->second;
  copy.early[number] = hold(shipped);
  advance(copy);
  if (copy.early.size() > max_early_seals) {
    copy.early.erase(std::prev(copy.early.end()));
  }
  return true;
}

bool match_replica::apply_open(const wire::shipped_seal& shipped) {
  const auto progress = [](const model::seal& sealed) {
    return std::pair(sealed.number(), sealed.parts_size());
  };
  const auto found = copies_.find(shipped.sealed().match());
  if (found == copies_.end() || shipped.sealed().number() < found->second.next) {
    return false;
  }
  std::shared_ptr<const held_seal>& open = found->second.shown.open;
  if (open && progress(open->sealed) >= progress(shipped.sealed())) {
    return false;
  }
  open = hold(shipped);
  changed_.insert(found->first);
  return true;
}

std::shared_ptr<const held_seal> match_replica::hold(const wire::shipped_seal& shipped) const {
  const millis age_ms = std::max<millis>(time_.now_ms().value_or(0) - shipped.arrived_ms(), 0);
  return std::make_shared<const held_seal>(shipped.sealed(), shipped.arrived_ms(), clock_.now_ms() - age_ms);
}

void match_replica::skip_to(match_copy& copy, segment_number first) {
  auto& seals = copy.shown.seals;
  while (!seals.empty() && seals.front()->sealed.number() < first) {
    seals.pop_front();
    touched_.insert(copy.shown.info.id());
  }
  copy.next = std::max(copy.next, first);
  copy.early.erase(copy.early.begin(), copy.early.lower_bound(copy.next));
  advance(copy);
}

void match_replica::pin(match_copy& copy, const model::seal& sealed) const {
  std::vector<std::string> hashes = model::track_blobs(sealed);
  hashes.push_back(sealed.base_hash());
  pinned_blobs pinned;
  for (const std::string& hash : hashes) {
    if (shared_bytes blob = blobs_.find(hash)) {
      pinned.bytes += blob->size();
      pinned.blobs.push_back(std::move(blob));
    }
  }
  if (!pinned.blobs.empty()) {
    copy.newest_bases.push_back(std::move(pinned));
  }
  if (copy.newest_bases.size() > pinned_bases) {
    copy.newest_bases.pop_front();
  }
}

void match_replica::advance(match_copy& copy) {
  while (auto due = copy.early.extract(copy.next)) {
    pin(copy, due.mapped()->sealed);
    copy.shown.seals.push_back(std::move(due.mapped()));
    ++copy.next;
    changed_.insert(copy.shown.info.id());
  }
  if (copy.shown.ending && copy.next >= copy.shown.ending->segment_count()) {
    copy.shown.info.set_ended_ms(copy.shown.ending->ended_ms());
    copy.shown.info.set_segment_count(copy.shown.ending->segment_count());
    copy.shown.info.set_result(copy.shown.ending->result());
    copy.shown.ending.reset();
    copy.seen_to_end_ms = clock_.now_ms();
    listing_.add(copy.shown.info);
    changed_.insert(copy.shown.info.id());
  }
}

void match_replica::trim(const wire::position& elsewhere) {
  for (const wire::head& named : elsewhere.running()) {
    if (const auto found = copies_.find(named.match()); found != copies_.end()) {
      skip_to(found->second, named.first());
    }
  }
}

void match_replica::expire() {
  std::erase_if(live_, [&](match_id id) {
    match_copy& copy = copies_.at(id);
    const millis ended_for_ms = copy.ended() ? clock_.now_ms() - copy.seen_to_end_ms : 0;
    if (ended_for_ms > retention_ms) {
      copy.newest_bases = {};
    }
    if (ended_for_ms <= ended_retention_ms) {
      return false;
    }
    auto& seals = copy.shown.seals;
    // The last seal says what tracks a replay has.
    seals = {seals.end() - (model::has_archive(copy.shown.info) && !seals.empty() ? 1 : 0), seals.end()};
    copy.shown.newest_init = nullptr;
    touched_.insert(id);
    return true;
  });
}

bool match_replica::is_on_air(const std::string& hash) const {
  return std::ranges::any_of(live_, [&](match_id id) {
    const match& shown = copies_.at(id).shown;
    return model::blobs_named(shown.newest_seal()).contains(hash) ||
           model::images_named(shown.info.choices().sponsor_records(), shown.info.choices().looks())
               .contains(hash);
  });
}

std::vector<std::string> match_replica::missing_inits() {
  std::vector<std::string> hashes;
  for (const match_id id : live_) {
    match_copy& copy = copies_.at(id);
    if (copy.shown.newest_init || copy.init_hash.empty()) {
      continue;
    }
    copy.shown.newest_init = blobs_.find(copy.init_hash);
    if (copy.shown.newest_init) {
      changed_.insert(id);
    } else {
      hashes.push_back(copy.init_hash);
    }
  }
  return hashes;
}

std::vector<const match*> match_replica::take_changed() {
  std::vector<const match*> changed;
  for (const match_id id : std::exchange(changed_, {})) {
    changed.push_back(find(id));
    touched_.insert(id);
  }
  return changed;
}

std::set<match_id> match_replica::take_touched() {
  touched_.insert(changed_.begin(), changed_.end());
  return std::exchange(touched_, {});
}

wire::position match_replica::position() const {
  wire::position held;
  listing_.describe(held);
  held.set_base_bytes(largest_newest_base_bytes());
  for (const match_id id : live_) {
    if (const match_copy& copy = copies_.at(id); !copy.ended()) {
      *held.add_running() = copy.head();
    }
  }
  for (const auto& [id, bills] : replays_) {
    if (const match* replay = find(id); replay != nullptr && model::is_replay_with_rights(replay->info)) {
      *held.add_running() = copies_.at(id).head();
    }
  }
  return held;
}

bool match_replica::covers(const wire::head& named) const {
  const auto found = copies_.find(named.match());
  return found != copies_.end() && found->second.next >= named.next() &&
         found->second.init_revision >= named.init_revision() &&
         found->second.shown.info.choices().revision() >= named.catalogue_revision() &&
         std::cmp_greater_equal(found->second.shown.info.stretch_starts_ms_size(), named.timed_stretches());
}

bool match_replica::covers(const wire::position& named) const {
  return listing_.covers(named) &&
         std::ranges::all_of(named.running(), [&](const wire::head& at) { return covers(at); });
}

wire::request match_replica::lacking(const wire::position& named) const {
  std::set<match_id> behind;
  for (const wire::head& at : named.running()) {
    if (!covers(at)) {
      behind.insert(at.match());
    }
  }
  std::ranges::copy_if(live_, std::inserter(behind, behind.end()),
                       [&](match_id id) { return copies_.at(id).shown.ending.has_value(); });
  wire::request wanted;
  wanted.set_listing(!listing_.covers(named));
  if (wanted.listing()) {
    for (const auto& [id, stage] : matches()) {
      wanted.mutable_listed()->resize(id);
      wanted.mutable_listed()->push_back(static_cast<char>(stage));
    }
  }
  for (const match_id id : behind) {
    const auto found = copies_.find(id);
    wire::head& cursor = *wanted.add_cursors();
    cursor.set_match(id);
    cursor.set_next(found == copies_.end() ? 0 : found->second.next);
  }
  return wanted;
}

const match* match_replica::find(match_id id) const {
  const auto found = copies_.find(id);
  return found == copies_.end() ? nullptr : &found->second.shown;
}

const match* match_replica::find(std::string_view name) const {
  const std::optional<match_id> id = names_.find(name);
  const match* named = id ? find(*id) : nullptr;
  return named == nullptr || named->info.deleted() ? nullptr : named;
}

std::size_t match_replica::largest_newest_base_bytes() const {
  std::size_t largest = 0;
  for (const match_id id : live_) {
    if (const match_copy& copy = copies_.at(id); !copy.ended() && !copy.newest_bases.empty()) {
      largest = std::max(largest, copy.newest_bases.back().bytes);
    }
  }
  return largest;
}

std::vector<std::pair<match_id, int>> match_replica::matches() const {
  std::vector<std::pair<match_id, int>> stages;
  stages.reserve(copies_.size());
  for (const auto& [id, copy] : copies_) {
    stages.emplace_back(id, listing_stage(copy.shown.info) + (copy.shown.ending ? 1 : 0));
  }
  return stages;
}

std::optional<wire::match_entry> match_replica::entry(match_id id) const {
  const auto found = copies_.find(id);
  if (found == copies_.end()) {
    return std::nullopt;
  }
  wire::match_entry entry;
  *entry.mutable_at() = found->second.head();
  *entry.mutable_info() = found->second.shown.info;
  entry.mutable_info()->set_ended_ms(found->second.shown.as_ended().ended_ms());
  entry.mutable_info()->set_segment_count(found->second.shown.as_ended().segment_count());
  entry.mutable_info()->set_result(found->second.shown.as_ended().result());
  entry.set_init_hash(found->second.init_hash);
  return entry;
}

std::optional<wire::shipped_seal> match_replica::sealed(match_id id, segment_number number) const {
  const match* shown = find(id);
  const std::shared_ptr<const held_seal> held = shown != nullptr ? shown->find(number) : nullptr;
  if (!held) {
    return std::nullopt;
  }
  wire::shipped_seal shipped;
  *shipped.mutable_sealed() = held->sealed;
  shipped.set_arrived_ms(held->arrived_ms);
  return shipped;
}

}  // namespace touchline::feed
