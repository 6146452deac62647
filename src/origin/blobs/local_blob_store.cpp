#include "origin/blobs/local_blob_store.h"

#include <algorithm>
#include <system_error>

#include "util/bytes.h"
#include "util/file_batch.h"
#include "util/files.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t max_cache_bytes = std::size_t{64} << 20;
constexpr std::size_t max_cache_entries = 2048;
constexpr std::size_t max_writing_bytes = std::size_t{128} << 20;
/// None of the files that are flushed together is safe before the last, so there must not be too many.
constexpr std::size_t max_flush_files = 256;
constexpr std::size_t max_flush_bytes = std::size_t{8} << 20;
/// Longer than any request may take from its flush to its seal.
constexpr millis unsealed_grace_ms = 60'000;
constexpr millis trial_period_ms = 5000;

std::string flush_files(const std::vector<util::file_content>& files) {
  try {
    fs::create_directories(files.front().path.parent_path());
    util::write_files(files);
    return {};
  } catch (const std::system_error& failure) {
    for (std::error_code ignored; const util::file_content& file : files) {
      fs::remove(file.path.string() + ".draft", ignored);
    }
    return failure.code().message();
  }
}

std::string try_disk(const fs::path& path, std::string_view bytes) {
  std::string error = flush_files({{path, bytes}});
  std::error_code ignored;
  fs::remove(path, ignored);
  return error;
}

}  // namespace

shared_bytes read_checked(const fs::path& path, const std::string& hash) {
  try {
    std::string bytes = util::read_file(path);
    return util::sha256(bytes) == hash ? share(std::move(bytes)) : nullptr;
  } catch (const std::system_error&) {
    return nullptr;
  }
}

std::set<std::string> hashes_in(const fs::path& folder) {
  std::set<std::string> hashes;
  std::error_code failed;
  for (fs::directory_iterator entry(folder, failed), end; entry != end; entry.increment(failed)) {
    if (auto hash = util::from_hex(entry->path().filename().string())) {
      hashes.insert(*std::move(hash));
    }
  }
  return hashes;
}

blob blob::of(std::string content) {
  std::string hash = util::sha256(content);
  return {std::move(hash), share(std::move(content))};
}

local_blob_store::local_blob_store(util::scheduler& clock, fs::path folder, offload writer, offload reader)
    : clock_(clock), folder_(std::move(folder)), writer_(std::move(writer)), reader_(std::move(reader)) {
  list_files();
}

fs::path local_blob_store::path_of(const std::string& hash) const {
  return folder_ / util::to_hex(hash);
}

void local_blob_store::list_files() {
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(folder_, ignored)) {
    if (const auto hash = util::from_hex(entry.path().filename().string())) {
      files_[*hash] = {.written_ms = clock_.now_ms()};
    } else if (entry.path().extension() == ".draft") {
      fs::remove(entry.path(), ignored);
    }
  }
}

void local_blob_store::write(const blob& item, write_callback done) {
  remember(item);
  if (!writing_.contains(item.hash) && writing_bytes_ > max_writing_bytes) {
    clock_.after(0, [done = std::move(done)] { done("the disk is too slow"); });
    return;
  }
  auto& waiters = writing_[item.hash];
  waiters.push_back(std::move(done));
  if (waiters.size() == 1) {
    writing_bytes_ += item.bytes->size();
    unflushed_.push_back(item);
    flush_next();
  }
}

void local_blob_store::flush_next() {
  if (unflushed_.empty() || std::exchange(flushing_, true)) {
    return;
  }
  std::vector<blob> items;
  std::vector<util::file_content> files;
  for (std::size_t bytes = 0;
       !unflushed_.empty() && files.size() < max_flush_files && bytes < max_flush_bytes;
       unflushed_.pop_front()) {
    const blob& item = items.emplace_back(unflushed_.front());
    files.push_back({path_of(item.hash), *item.bytes});
    bytes += item.bytes->size();
  }
  compute(
      writer_, [files = std::move(files), owners = items] { return flush_files(files); },
      [this, items](const std::string& error) {
        flushing_ = false;
        flush_next();
        std::ranges::for_each(items, [&](const blob& item) { on_written(item, error); });
      });
}

void local_blob_store::on_written(const blob& item, const std::string& error) {
  writing_bytes_ -= item.bytes->size();
  note_outcome(item.bytes, error);
  if (error.empty()) {
    files_[item.hash] = {.written_ms = clock_.now_ms(), .valid = true};
  } else {
    disk_failures_.Increment();
    log::error("the disk did not take a segment", {{"folder", folder_.string()}, {"cause", error}});
  }
  const auto waiters = writing_.extract(item.hash);
  for (const write_callback& done : waiters.mapped()) {
    done(error);
  }
}

/// Between matches nothing else would show that the disk has been mended.
void local_blob_store::note_outcome(const shared_bytes& bytes, const std::string& error) {
  failing_ = !error.empty();
  if (!failing_) {
    next_trial_.stop();
    return;
  }
  next_trial_.once(trial_period_ms, [this, bytes] {
    compute(
        writer_, [path = folder_ / "trial", bytes] { return try_disk(path, *bytes); },
        [this, bytes](const std::string& outcome) { note_outcome(bytes, outcome); });
  });
}

void local_blob_store::read(const std::string& hash, read_callback done) {
  const auto cached = cache_.find(hash);
  const auto stored = files_.find(hash);
  const bool unchecked = stored != files_.end() && !stored->second.valid;
  if (stored == files_.end() || (cached != cache_.end() && !unchecked)) {
    done(cached == cache_.end() ? nullptr : cached->second);
    return;
  }
  read_from_disk(hash, std::move(done));
}

void local_blob_store::read_from_disk(const std::string& hash, read_callback done) {
  compute(
      reader_, [path = path_of(hash), hash] { return read_checked(path, hash); },
      [this, hash, done = std::move(done)](const shared_bytes& bytes) {
        if (const auto still = files_.find(hash); still != files_.end()) {
          still->second.valid = bytes != nullptr;
          if (!bytes) {
            damaged_files_.Increment();
            log::warn("a stored segment is damaged, and will be fetched again",
                      {{"file", path_of(hash).string()}});
          }
        }
        done(bytes);
      });
}

void local_blob_store::remember(const blob& item) {
  if (cache_.emplace(item.hash, item.bytes).second) {
    cache_order_.push_back(item.hash);
    cache_bytes_ += item.bytes->size();
  }
  while (cache_bytes_ > max_cache_bytes || cache_.size() > max_cache_entries) {
    cache_bytes_ -= cache_.extract(cache_order_.front()).mapped()->size();
    cache_order_.pop_front();
  }
}

bool local_blob_store::on_disk(const std::string& hash) const {
  const auto stored = files_.find(hash);
  return stored != files_.end() && stored->second.valid;
}

void local_blob_store::audit(std::function<void()> done) {
  if (!files_.empty()) {
    const auto next = files_.upper_bound(last_audited_);
    last_audited_ = (next == files_.end() ? files_.begin() : next)->first;
    read_from_disk(last_audited_, [](const shared_bytes& /*bytes*/) {});
  }
  compute(
      reader_, [folder = folder_] { return hashes_in(folder); },
      [this, began_ms = clock_.now_ms(), done = std::move(done)](const std::set<std::string>& listed) {
        for (auto& [hash, stored] : files_) {
          stored.valid = stored.valid && (stored.written_ms >= began_ms || listed.contains(hash));
        }
        done();
      });
}

void local_blob_store::prune(const std::set<std::string>& wanted) {
  const millis spare_after_ms = clock_.now_ms() - unsealed_grace_ms;
  std::erase_if(files_, [&](const auto& entry) {
    const auto& [hash, stored] = entry;
    if (wanted.contains(hash) || stored.written_ms > spare_after_ms || writing_.contains(hash)) {
      return false;
    }
    writer_(
        [path = path_of(hash)] {
          std::error_code ignored;
          fs::remove(path, ignored);
        },
        [] {});
    return true;
  });
  file_count_.Set(static_cast<double>(files_.size()));
}

}  // namespace touchline::origin
