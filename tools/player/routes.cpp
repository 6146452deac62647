#include "player/routes.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "http/http_client.h"

namespace touchline::player {
namespace {

/// How long a URL that failed, and the others of its site, stay at the end of the order.
constexpr millis avoid_ms = 30'000;
constexpr std::size_t max_urls = 8;

}  // namespace

void routes::add(std::string origin, std::string site) {
  listed_.push_back({std::move(origin), std::move(site)});
  current_ = listed_.front();
}

routes::route routes::find(std::string_view origin) const {
  if (origin == current_.origin) {
    return current_;
  }
  const auto found = std::ranges::find(listed_, origin, &route::origin);
  return found == listed_.end() ? route{.origin = std::string(origin)} : *found;
}

void routes::move_to(std::string_view origin) {
  current_ = find(origin);
}

void routes::served(std::string_view site) {
  if (!site.empty()) {
    current_.site = site;
  }
  if (std::ranges::count(listed_, current_.origin, &route::origin) == 0) {
    listed_.push_back(current_);  // the join's may have left service since
  }
  std::erase_if(failures_, [&](const failure& each) { return each.where.origin == current_.origin; });
}

routes::route routes::parse(std::string_view entry) {
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(absl::string_view(entry.data(), entry.size()), absl::MaxSplits(' ', 1));
  return {http::split_url(parts.first).origin, parts.second};
}

void routes::learn(std::string_view entries) {
  std::vector<std::string> named{current_.origin};
  for (const absl::string_view entry :
       absl::StrSplit(absl::string_view(entries.data(), entries.size()), ", ")) {
    const route added = parse({entry.data(), entry.size()});
    if (!added.origin.empty() && named.size() < max_urls) {
      named.push_back(added.origin);
      if (std::ranges::count(listed_, added.origin, &route::origin) == 0) {
        listed_.push_back(added);
      }
    }
  }
  // The last are those that have failed.
  for (std::size_t index = listed_.size(); index-- > 0 && listed_.size() > max_urls;) {
    if (std::ranges::count(named, listed_[index].origin) == 0) {
      listed_.erase(listed_.begin() + static_cast<std::ptrdiff_t>(index));
    }
  }
}

void routes::prefer(std::string_view entry) {
  learn(entry);
  std::ranges::stable_partition(
      listed_, [origin = parse(entry).origin](const route& each) { return each.origin == origin; });
}

void routes::mark_failed(std::string_view origin, millis now_ms) {
  std::erase_if(failures_, [&](const failure& each) {
    return each.where.origin == origin || now_ms - each.at_ms > avoid_ms;
  });
  failures_.push_back({find(origin), now_ms});
  // Or every standby would be given up for it as soon as the failure was forgotten.
  std::ranges::stable_partition(
      listed_, [&](const route& each) { return each.origin != failures_.back().where.origin; });
}

std::vector<std::string> routes::fallbacks(millis now_ms) const {
  // 0: nothing is known against it. 1: its site is suspect. From 2: it failed itself, and the higher, the
  // later.
  const auto rank = [&](const route& candidate) {
    std::size_t worst = candidate.shares_faults_with(current_) ? 1 : 0;
    for (std::size_t index = 0; index < failures_.size(); ++index) {
      const failure& each = failures_[index];
      if (now_ms - each.at_ms <= avoid_ms && candidate.shares_faults_with(each.where)) {
        worst = std::max(worst, candidate.origin == each.where.origin ? 2 + index : 1);
      }
    }
    return worst;
  };
  std::vector<std::pair<std::size_t, std::size_t>> ranked;
  for (std::size_t index = 0; index < listed_.size(); ++index) {
    if (listed_[index].origin != current_.origin) {
      ranked.emplace_back(rank(listed_[index]), index);
    }
  }
  std::ranges::sort(ranked);
  std::vector<std::string> origins(ranked.size());
  std::ranges::transform(ranked, origins.begin(), [&](const auto& entry) { return origin(entry.second); });
  return origins;
}

void routes::fail_over(millis now_ms) {
  mark_failed(current_.origin, now_ms);
  if (const std::vector<std::string> others = fallbacks(now_ms); !others.empty()) {
    move_to(others.front());
  }
}

void routes::rotate() {
  if (current_.origin == listed_.front().origin) {
    rotation_ = 0;  // it has been sent home since it last failed over
  }
  rotation_ = (rotation_ + 1) % listed_.size();
  if (listed_[rotation_].origin == current_.origin) {
    rotation_ = (rotation_ + 1) % listed_.size();
  }
  current_ = listed_[rotation_];
}

const std::string& routes::after(std::string_view origin) const {
  const auto found = std::ranges::find(listed_, origin, &route::origin);
  return (found == listed_.end() || found + 1 == listed_.end() ? listed_.front() : *(found + 1)).origin;
}

}  // namespace touchline::player
