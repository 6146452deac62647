#include "backup/archive_contents.h"

#include "model/replay.h"
#include "origin/archive/archive_store.h"

namespace touchline::backup {
namespace {

namespace archive = feed::archive;

std::map<std::string, origin::video_head> heads_in(const origin::stored_keys& keys) {
  std::map<std::string, origin::video_head> heads;
  for (const auto& [key, value] : keys) {
    const auto parsed = origin::parse_key(key);
    if (origin::video_head head;
        parsed && parsed->kind == origin::record::video_head && head.ParseFromString(value)) {
      heads[key] = std::move(head);
    }
  }
  return heads;
}

std::map<std::string, origin::video_head> archived_heads_in(const origin::stored_keys& keys) {
  auto heads = heads_in(keys);
  std::erase_if(heads, [](const auto& each) { return each.second.archive().index_hash().empty(); });
  return heads;
}

std::set<std::string> files_of(match_id match, const backup_folder& folder) {
  std::set<std::string> names;
  std::error_code absent;
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator(folder.blobs() / std::to_string(match), absent)) {
    if (entry.is_regular_file()) {
      names.insert(entry.path().lexically_relative(folder.blobs()));
    }
  }
  return names;
}

}  // namespace

archived_blobs archived_blobs_named_in(const origin::stored_keys& keys, const backup_folder& folder,
                                       const std::function<void(const std::vector<std::string>&)>& fetch) {
  /// An index or a page, and the segments that it stands for.
  struct listing {
    archive::item at;
    segment_number first = 0;
    segment_number next = 0;
  };
  archived_blobs found;
  const auto for_each_held = [&](const std::vector<listing>& listings, const auto& visit) {
    std::vector<std::string> absent;
    for (const listing& each : listings) {
      if (const std::string& name = *found.names.insert(origin::shelf_path(each.at)).first;
          !exists(folder.blobs() / name)) {
        absent.push_back(name);
      }
    }
    if (fetch) {
      fetch(absent);
    }
    for (const listing& each : listings) {
      if (const shared_bytes bytes =
              origin::read_checked(folder.blobs() / origin::shelf_path(each.at), each.at.hash())) {
        visit(each, *bytes);
      } else {
        found.unlisted_segments += each.next - each.first;
        found.names.merge(files_of(each.at.match(), folder));  // from which origins can make an index again
      }
    }
  };
  std::vector<listing> indexes;
  for (const auto& [key, head] : archived_heads_in(keys)) {
    indexes.push_back({origin::index_of(head), head.archive().first(), head.archive().next()});
  }
  std::vector<listing> pages;
  for_each_held(indexes, [&](const listing& whole, const std::string& bytes) {
    archive::index index;
    index.ParseFromString(bytes);
    for (const archive::index_entry& entry : index.pages()) {
      if (const segment_number first = entry.page() * feed::page_segments;
          !entry.in_bucket() && first >= whole.first) {
        pages.push_back({archive::item_at(whole.at.match(), entry.page(), entry.hash()), first,
                         std::min(first + feed::page_segments, whole.next)});
      }
    }
  });
  for_each_held(pages, [&](const listing& page, const std::string& bytes) {
    for (const std::string& hash : archive::blobs_named(archive::unpack(bytes).value_or(archive::page()))) {
      found.names.insert(origin::shelf_path(archive::item_at(page.at.match(), page.at.page(), hash)));
    }
  });
  return found;
}

void forget_archives(origin::stored_keys& keys) {
  for (auto& [key, head] : archived_heads_in(keys)) {
    head.clear_archive();
    keys[key] = head.SerializeAsString();
  }
}

bucket_shares share_bucket(origin::stored_keys& keys, bucket_claim claim, bool replaces_it) {
  bucket_shares shares;
  for (auto& [key, head] : heads_in(keys)) {
    if (!model::has_archive(head.info()) && !head.has_archive()) {
      continue;
    }
    if (claim == bucket_claim::sole || (replaces_it && !head.shares_archive_folder())) {
      shares.claimed.insert(head.info().id());
    } else {
      shares.has_others = true;
    }
    head.set_shares_archive_folder(true);
    keys[key] = head.SerializeAsString();
  }
  return shares;
}

}  // namespace touchline::backup
