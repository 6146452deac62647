#include "backup/blob_copier.h"

#include <fmt/format.h>

#include "backup/archive_contents.h"
#include "util/bytes.h"
#include "util/files.h"
#include "util/in_parallel.h"

namespace touchline::backup {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t max_blobs_at_once = 16;
/// Those that have no less to copy than an earlier one had.
constexpr int max_vain_rounds = 10;

std::string hash_in(const std::string& name) {
  return fs::path(name).filename();
}

}  // namespace

bool blob_copier::is_absent(const std::string& name) const {
  return !fs::exists(to_.blobs() / name);
}

std::optional<std::size_t> blob_copier::copy_round(const origin::stored_keys& keys) {
  sealed_ = sealed_blobs_in(keys);
  std::set<std::string> named = blobs_named_in(keys);
  named.merge(archived_blobs_named_in(keys, to_, std::bind_front(&blob_copier::copy, this)).names);
  note_losses(named);

  std::vector<std::string> wanted;
  std::ranges::copy_if(named, std::back_inserter(wanted),
                       [this](const std::string& name) { return is_absent(name) && !lost_.contains(name); });
  if (wanted.size() >= least_wanted_ && ++vain_rounds_ == max_vain_rounds) {
    throw std::runtime_error(
        "no backup was made, because live matches publish video faster than it comes over this link. Run "
        "this nearer the origins, or between matches");
  }
  least_wanted_ = std::min(least_wanted_, wanted.size());
  // Video that has only the live store, then the archives, and then video that will be in one.
  std::ranges::stable_sort(wanted, {}, [this](const std::string& name) {
    const auto live = sealed_.find(name);
    return live == sealed_.end()
               ? std::pair(name.find('/') == std::string::npos ? 0 : 1, millis{0})
               : std::pair(live->second.archived_name.empty() ? 0 : 2, live->second.sealed_ms);
  });
  failures_ = copy(wanted);

  // An index or a page that has only now been copied names more.
  const archived_blobs archived = archived_blobs_named_in(keys, to_);
  if (!failures_.empty() || !std::ranges::includes(named, archived.names)) {
    return std::nullopt;
  }
  return archived.unlisted_segments +
         std::ranges::count_if(named, std::bind_front(&blob_copier::is_absent, this));
}

void blob_copier::note_losses(const std::set<std::string>& named) {
  for (const auto& [name, cause] : failures_) {
    if (!named.contains(name)) {
      continue;
    }
    if (policy_ == missing_blobs::refuse) {
      throw std::runtime_error(fmt::format(
          "no backup was made, because no origin could supply {}, a segment, logo or batch of events "
          "that the store names:{}\nBring the origins back. If it is lost for good, add --partial",
          name, cause));
    }
    lost_.insert(name);
  }
}

blob_copier::failure_map blob_copier::copy(const std::vector<std::string>& names) {
  std::vector<std::vector<std::string>> blobs;
  std::map<std::string, std::size_t> places;
  for (const std::string& name : names) {
    const auto [place, is_new] = places.try_emplace(hash_in(name), blobs.size());
    (is_new ? blobs.emplace_back() : blobs[place->second]).push_back(name);
  }
  std::vector<std::string> causes(blobs.size());
  util::in_parallel(blobs.size(), max_blobs_at_once, [&](std::size_t index) {
    shown_.report(fmt::format("Copying video and events: file {} of {}", index + 1, blobs.size()));
    causes[index] = copy_blob(blobs[index]);
  });
  failure_map failures;
  for (const auto& [hash, index] : places) {
    for (const std::string& name : blobs[index]) {
      if (causes[index].empty()) {
        held_.try_emplace(hash, name);
      } else {
        failures[name] = causes[index];
      }
    }
  }
  return failures;
}

std::string blob_copier::copy_blob(const std::vector<std::string>& names) const {
  for (const std::string& name : names) {
    fs::create_directories((to_.blobs() / name).parent_path());
  }
  const auto held = held_.find(hash_in(names.front()));
  if (std::string cause = held == held_.end() ? download(names) : ""; !cause.empty()) {
    return cause;
  }
  const fs::path original = to_.blobs() / (held == held_.end() ? names.front() : held->second);
  for (const std::string& name : names) {
    if (is_absent(name)) {
      util::write_file(to_.blobs() / name, util::read_file(original));
    }
  }
  return "";
}

std::string blob_copier::download(const std::vector<std::string>& names) const {
  const std::string hash = hash_in(names.front());
  std::vector<std::string> sources = names;
  if (const auto live = sealed_.find(hash); live != sealed_.end() && !live->second.archived_name.empty()) {
    sources.push_back(live->second.archived_name);
  }
  // The name that expires last is worth one more try. An init has one for each page.
  http::fetched answer = from_(sources.front());
  if (answer.status != 200 && sources.back() != sources.front()) {
    answer = from_(sources.back());
  }
  if (answer.status != 200) {
    return answer.body;
  }
  if (util::to_hex(util::sha256(answer.body)) != hash) {
    return " it was altered on the way";
  }
  util::write_file(to_.blobs() / names.front(), answer.body);
  return "";
}

}  // namespace touchline::backup
