#include "cluster/revocation_pages.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "util/bytes.h"

namespace touchline::cluster {

member_standing member_standing::of(const revocation& entry) {
  // Release 0.4.0 dated no entry. Its epochs put those in order, and before any time of day.
  return {entry.changed_ms() != 0 ? entry.changed_ms() : static_cast<millis>(entry.epoch()), entry.epoch(),
          !entry.lifted()};
}

page_id id_of_page(std::string_view bytes) {
  return util::stable_hash(bytes);
}

std::string page_name(page_id id) {
  return fmt::format("{:016x}", id);
}

std::string next_page_of(const cluster_map& map) {
  revocation_copy page;
  for (const revocation& entry : map.revocations() | std::views::take(max_page_entries)) {
    *page.add_entries() = entry;
  }
  return page.SerializeAsString();
}

void revocation_pages::add(shared_bytes bytes) {
  const page_id id = id_of_page(*bytes);
  revocation_copy page;
  if (held_.contains(id) || !page.ParseFromString(*bytes)) {
    return;
  }
  held_.emplace(id, std::move(bytes));
  const auto place = static_cast<std::uint32_t>(ids_.size());
  ids_.push_back(id);
  for (const revocation& entry : page.entries()) {
    const member_standing given = member_standing::of(entry);
    const paged_entry copy{given.changed_ms, static_cast<std::uint32_t>(given.epoch), place, given.revoked};
    const auto [known, is_first] = latest_.try_emplace(entry.member(), copy);
    if (known->second.changed_ms < copy.changed_ms) {
      known->second = copy;
      repeats_.erase(entry.member());
    } else if (!is_first && known->second.changed_ms == copy.changed_ms) {
      repeats_.emplace(entry.member(), copy);
    }
    newest_ms_ = std::max(newest_ms_, given.changed_ms);
    newest_epoch_ = std::max(newest_epoch_, entry.epoch());
  }
}

shared_bytes revocation_pages::find(page_id id) const {
  const auto found = held_.find(id);
  return found != held_.end() ? found->second : nullptr;
}

std::vector<page_id> revocation_pages::lacking(const google::protobuf::RepeatedField<page_id>& named) const {
  std::vector<page_id> ids(named.begin(), named.end());
  std::erase_if(ids, [this](page_id id) { return held_.contains(id); });
  return ids;
}

std::vector<page_id> revocation_pages::unnamed_by(const cluster_map& map) const {
  const absl::flat_hash_set<page_id> named(map.revocation_pages().begin(), map.revocation_pages().end());
  std::vector<page_id> ids;
  for (const auto& [id, bytes] : held_) {
    if (!named.contains(id)) {
      ids.push_back(id);
    }
  }
  return ids;
}

std::optional<member_standing> revocation_pages::standing_of(std::uint64_t member) const {
  const auto found = latest_.find(member);
  if (found == latest_.end()) {
    return std::nullopt;
  }
  return member_standing{found->second.changed_ms, found->second.epoch, found->second.revoked};
}

std::vector<std::pair<page_id, std::uint64_t>> revocation_pages::copies_of(std::uint64_t member) const {
  std::vector<std::pair<page_id, std::uint64_t>> copies;
  if (const auto found = latest_.find(member); found != latest_.end()) {
    copies.emplace_back(ids_[found->second.page], found->second.epoch);
  }
  for (auto [repeat, end] = repeats_.equal_range(member); repeat != end; ++repeat) {
    copies.emplace_back(ids_[repeat->second.page], repeat->second.epoch);
  }
  return copies;
}

}  // namespace touchline::cluster
