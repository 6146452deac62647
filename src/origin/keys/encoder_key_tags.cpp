#include "origin/keys/encoder_key_tags.h"

namespace touchline::origin {
namespace {

using tag_list = google::protobuf::RepeatedPtrField<std::string>;

tag_list tags_for(const video_head& head, const std::string& init_hash) {
  for (const encoder_run& run : head.encoders().runs()) {
    if (run.init().hash() != init_hash) {
      continue;
    }
    for (const encoder_playlist& listed : head.encoders().playlists()) {
      if (listed.init_path() == run.init().path() && !listed.key_tags().empty()) {
        return listed.key_tags();
      }
    }
    return run.init().key_tags();
  }
  return head.init().hash() == init_hash ? head.init().key_tags() : tag_list();
}

}  // namespace

void add_encoder_key_tags(model::seal& sealed, const video_head& head) {
  *sealed.mutable_key_tags() = tags_for(head, sealed.init_hash());
  for (int id = 1; id < sealed.tracks_size(); ++id) {
    if (sealed.tracks(id).has_media()) {
      model::track_media& media = *sealed.mutable_tracks(id)->mutable_media();
      *media.mutable_key_tags() = tags_for(head, media.init_hash());
    }
  }
}

}  // namespace touchline::origin
