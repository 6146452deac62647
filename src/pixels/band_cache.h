// Draws and encodes each distinct band once. A band lives for as long as some segment holds it, so one that
// does not change, such as a sponsor's, passes from each segment to the next. Safe for many threads.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "pixels/band_encoder.h"
#include "pixels/layout.h"
#include "pixels/modules.h"
#include "util/json.h"

namespace touchline::pixels {

/// A value that the first caller makes, while others wait. If that throws, the next one tries.
template <class Value>
class lazy {
 public:
  template <class Make>
  const Value& get(const Make& make) {
    const std::scoped_lock lock(mutex_);
    if (!value_) {
      value_ = make();
      made_ = true;
    }
    return *value_;
  }
  /// It never waits.
  [[nodiscard]] bool is_made() const { return made_; }

 private:
  std::mutex mutex_;
  std::optional<Value> value_;
  std::atomic<bool> made_ = false;
};

/// `content` is as band_content.h makes it. `flaw` gets what the painter
/// returns.
image draw_band(const layout& places, band_slot slot, std::string_view content,
                const image_files& images = {}, std::string* flaw = nullptr);

class band_cache {
 public:
  std::shared_ptr<const encoded_band> get(const layout& places, band_slot slot, const util::json& content,
                                          const image_files& images = {});

 private:
  using entry = lazy<encoded_band>;
  std::shared_ptr<entry> find_or_add(const std::string& key);

  std::mutex mutex_;
  absl::flat_hash_map<std::string, std::weak_ptr<entry>> bands_;
  std::size_t sweep_at_ = 0;
};

}  // namespace touchline::pixels
