// What an edge's routes ask of the archive. archive_reader.h says how it is got.
#pragma once

#include <functional>
#include <string>

#include "feed/archive/archive_link.h"
#include "feed/follower.h"

namespace touchline::feed {

/// Every callback may run before its function returns.
class archive_access {
 public:
  using callback = std::function<void(archive::outcome)>;

  virtual ~archive_access() = default;

  /// Puts that segment's page among the match's `recalled` ones, or keeps it there.
  virtual void recall(const match& of, segment_number number, callback done) = 0;
  /// The same for a page that has one of archive::names_in().
  virtual void recall_named(const match& of, const std::string& name, callback done) = 0;
  /// Gives a page as archive::pack() made it, without recalling it.
  virtual void read_page(const match& of, page_number page, archive_link::callback done) = 0;
  /// Gets a blob of that segment, which need not have left the live store.
  virtual void read_blob(const match& of, segment_number number, const std::string& hash,
                         archive_link::callback done) = 0;
};

}  // namespace touchline::feed
