// What the source has and viewers do not get. Each is logged once, and the origins are told of all.
#pragma once

#include <mutex>
#include <set>
#include <string>

namespace touchline::ingest {

/// For any thread.
class omissions {
 public:
  /// `what` is a noun phrase with no comma, and has none of the source's own text.
  void add(const std::string& what);
  void add_all(const std::set<std::string>& phrases);
  /// For a segment's upload. Empty if there are none.
  [[nodiscard]] std::string header() const;

 private:
  mutable std::mutex mutex_;
  std::set<std::string> all_;
};

}  // namespace touchline::ingest
