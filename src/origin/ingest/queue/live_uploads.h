// The uploads in parts that are still connected to this origin. While one lasts, its publisher has not gone.
#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

namespace touchline::origin {

struct live_upload {
  std::string match;
  std::string part_hash;  // of one that it has brought

  bool operator==(const live_upload&) const = default;
};

class live_uploads {
 public:
  /// It counts for as long as the caller keeps the result.
  [[nodiscard]] std::shared_ptr<const live_upload> add(live_upload upload) {
    std::erase_if(uploads_, [](const auto& each) { return each.expired(); });
    auto kept = std::make_shared<const live_upload>(std::move(upload));
    uploads_.push_back(kept);
    return kept;
  }

  [[nodiscard]] bool has(const live_upload& wanted) const {
    return std::ranges::any_of(uploads_, [&wanted](const auto& each) {
      const auto upload = each.lock();
      return upload && *upload == wanted;
    });
  }

 private:
  std::vector<std::weak_ptr<const live_upload>> uploads_;
};

}  // namespace touchline::origin
