// Durable bytes under ordered keys, for logic that must also run on a simulated disk.
// Operations run in the order given, away from the caller's thread, and call back on it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

namespace touchline::store {

struct item {
  std::string key;
  std::string value;
};

struct edit {
  enum class action : std::uint8_t { put, erase_prefix, erase_below };

  action does = action::put;
  /// erase_below removes the keys that sort before this one and share its first byte.
  std::string key;
  std::string value;
};

enum class health : std::uint8_t {
  good,
  failed,   // the operation did not happen (the disk is full, say), and nothing stored was lost
  damaged,  // it did not happen, and some of what was stored may be gone; the rest is usable again
};

struct outcome {
  health state = health::good;
  std::string cause;
};

/// A damaged disk has this key until its owner erases it, so that a crash cannot hide the damage. One that is
/// sure to have lost nothing does not get it.
constexpr const char* damage_key = "!damaged";

enum class fetch : std::uint8_t { keys, values };

class disk {
 public:
  virtual ~disk() = default;

  /// All or nothing. A good outcome means that it survives a loss of power.
  virtual void commit(std::vector<edit> edits, std::function<void(const outcome&)> done) = 0;
  /// In order of key. A value is never returned altered. It may come from a commit that an earlier
  /// process began and never flushed: the next good commit makes it as durable as the rest.
  virtual void read(std::string prefix, fetch wanted,
                    std::function<void(const outcome&, std::vector<item>)> done) = 0;
  /// Writes all that came before to a new file, which a real disk can be opened on. Later operations go on.
  virtual void copy_to(std::filesystem::path file, std::function<void(const outcome&)> done) = 0;

  /// A copy reads every value, so it may be what finds the disk damaged. The data's owner hears of that here.
  void on_damage_in_copy(std::function<void(const outcome&)> handler) {
    on_damage_in_copy_ = std::move(handler);
  }

 protected:
  void finish_copy(const outcome& result, const std::function<void(const outcome&)>& done) const {
    if (result.state == health::damaged && on_damage_in_copy_) {
      on_damage_in_copy_(result);
    }
    done(result);
  }

 private:
  std::function<void(const outcome&)> on_damage_in_copy_;
};

}  // namespace touchline::store
