// Makes an index again from the pages themselves, once every copy of it is lost. It gives up unless each page
// is either found or known to be lost. A lost one gets a blank entry, which is filled in if the page comes
// back, so a rebuild discards nothing.
#pragma once

#include "origin/archive/index_writer.h"

namespace touchline::origin {

class index_rebuilder {
 public:
  index_rebuilder(const archive_context& context, archive_store& store, index_writer& indexes)
      : context_(context), store_(store), indexes_(indexes) {}

  /// Call it for as long as any of the match's archive seems lost.
  void review(const video_head& head);

 private:
  struct draft {
    video_head head;
    archive::index before;  // all blank, if it is lost
    archive::index after;
    bool is_news = false;
  };

  void add_next(const std::shared_ptr<draft>& made);
  void end(const model::match_info& match, const std::string& error);

  const archive_context& context_;
  archive_store& store_;
  index_writer& indexes_;
  std::map<match_id, millis> due_ms_;
};

}  // namespace touchline::origin
