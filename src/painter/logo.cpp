// A sponsor's logo, in any format that GdkPixbuf has a loader for, as a browser would show it.
#include <gdk-pixbuf/gdk-pixbuf.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <mutex>
#include <span>
#include <stdexcept>

#include "painter/items.h"

namespace touchline::painter {
namespace {

/// A small file can describe a huge image, which is decoded whole before it is scaled.
constexpr double max_source_pixels = 40e6;
constexpr double share_of_height = 0.68;

using pixbuf = owned<GdkPixbuf, g_object_unref>;

/// Its message completes "The logo cannot be shown: ".
struct unreadable : std::runtime_error {
  using runtime_error::runtime_error;
};

struct decoding {
  rectangle room;
  bool is_vector = false;
  bool too_large = false;
};

std::pair<int, int> size_within(const rectangle& room, int width, int height) {
  const double scale = std::min(room.width / width, room.height / height);
  return {std::max(1, static_cast<int>(width * scale)), std::max(1, static_cast<int>(height * scale))};
}

/// A bitmap is decoded at its own size, because the loader forgets the orientation of one that it scales.
void choose_size(GdkPixbufLoader* loader, int width, int height, decoding* job) {
  GdkPixbufFormat* format = gdk_pixbuf_loader_get_format(loader);
  job->is_vector = format != nullptr && gdk_pixbuf_format_is_scalable(format) != 0;
  job->too_large = !job->is_vector && static_cast<double>(width) * height > max_source_pixels;
  if (job->too_large) {
    gdk_pixbuf_loader_set_size(loader, 0, 0);  // stops the loader
  } else if (job->is_vector) {
    const auto [columns, lines] = size_within(job->room, width, height);
    gdk_pixbuf_loader_set_size(loader, columns, lines);
  }
}

bool is_cut_short(std::string_view file) {
  if (file.starts_with("\x89PNG")) {
    return file.rfind("IEND") == std::string_view::npos;
  }
  if (file.starts_with("\xFF\xD8")) {  // the last scan has no end of image after it
    return file.find("\xFF\xD9", file.rfind("\xFF\xDA")) == std::string_view::npos;
  }
  guint32 riff_bytes = 0;
  if (file.starts_with("RIFF")) {
    file.copy(reinterpret_cast<char*>(&riff_bytes), sizeof riff_bytes, 4);
  }
  return GUINT32_FROM_LE(riff_bytes) > file.size() - 8;
}

/// The PNG loader skips the eXIf chunk, which browsers obey.
void note_png_orientation(std::string_view file, GdkPixbuf* image) {
  using namespace std::string_view_literals;
  const std::size_t chunk = file.substr(0, file.find("IDAT")).find("eXIf");
  if (!file.starts_with("\x89PNG") || chunk == std::string_view::npos) {
    return;
  }
  const std::string_view exif = file.substr(chunk, file.find("IDAT") - chunk);
  // The orientation's entry up to the byte that holds its value, in each byte order.
  for (const std::string_view entry : {"\x01\x12\0\x03\0\0\0\x01\0"sv, "\x12\x01\x03\0\x01\0\0\0"sv}) {
    if (const std::size_t at = exif.find(entry);
        at != std::string_view::npos && at + entry.size() < exif.size()) {
      gdk_pixbuf_set_option(image, "orientation", std::to_string(exif[at + entry.size()]).c_str());
    }
  }
}

/// What the loaders take without complaint, but draw otherwise than a browser does.
void check_like_a_browser(std::string_view file, bool is_vector) {
  const auto has = [file](std::string_view text) { return file.find(text) != std::string_view::npos; };
  if (is_vector && !has("http://www.w3.org/2000/svg")) {
    throw unreadable(R"(a browser shows no SVG without xmlns="http://www.w3.org/2000/svg")");
  }
  if (is_vector && (has("var(--") || (has("<foreignObject") && !has("<switch")))) {
    throw unreadable("CSS variables and foreignObject are not drawn");
  }
  if (is_cut_short(file)) {
    throw unreadable("the file is cut short");
  }
}

pixbuf decode(std::string_view file, const rectangle& room) {
  decoding job{room};
  // Left to itself, the loader looks for `<svg` only near the start, where a licence may be.
  const owned<GdkPixbufLoader, g_object_unref> loader(
      file.starts_with('<') ? gdk_pixbuf_loader_new_with_type("svg", nullptr) : gdk_pixbuf_loader_new());
  if (!loader) {
    throw unreadable("this machine lacks librsvg2-common");
  }
  g_signal_connect_data(loader.get(), "size-prepared", reinterpret_cast<GCallback>(choose_size), &job,
                        nullptr, G_CONNECT_DEFAULT);
  GError* raw_error = nullptr;
  const bool written = gdk_pixbuf_loader_write(loader.get(), reinterpret_cast<const guchar*>(file.data()),
                                               file.size(), &raw_error) != 0;
  const bool closed = gdk_pixbuf_loader_close(loader.get(), written ? &raw_error : nullptr) != 0;
  const owned<GError, g_error_free> error(raw_error);
  GdkPixbuf* decoded = written && closed ? gdk_pixbuf_loader_get_pixbuf(loader.get()) : nullptr;
  if (job.too_large) {
    throw unreadable("it has over 40 million pixels");
  }
  if (decoded == nullptr) {
    throw unreadable(error ? error->message : "it holds no picture");
  }
  check_like_a_browser(file, job.is_vector);
  note_png_orientation(file, decoded);
  const pixbuf upright(gdk_pixbuf_apply_embedded_orientation(decoded));
  const auto [columns, lines] =
      size_within(room, gdk_pixbuf_get_width(upright.get()), gdk_pixbuf_get_height(upright.get()));
  const pixbuf scaled(job.is_vector
                          ? gdk_pixbuf_copy(upright.get())
                          : gdk_pixbuf_scale_simple(upright.get(), columns, lines, GDK_INTERP_BILINEAR));
  return pixbuf(gdk_pixbuf_add_alpha(scaled.get(), FALSE, 0, 0, 0));
}

/// Red, green, blue and alpha. With four bytes to a pixel, no line is padded.
std::span<const guint8> bytes_of(const pixbuf& image) {
  return {gdk_pixbuf_read_pixels(image.get()), gdk_pixbuf_get_byte_length(image.get())};
}

/// The colours of the pixels that are not all but transparent.
std::vector<colour> inks_of(const pixbuf& image) {
  constexpr guint8 faintest_alpha = 32;
  const std::span rgba = bytes_of(image);
  std::vector<colour> inks;
  for (std::size_t at = 0; at < rgba.size(); at += 4) {
    if (rgba[at + 3] >= faintest_alpha) {
      inks.push_back({rgba[at] / 255.0, rgba[at + 1] / 255.0, rgba[at + 2] / 255.0});
    }
  }
  return inks;
}

/// Black lettering on transparency, as most logos are, would be lost on a dark band.
bool needs_backing(const pixbuf& image, const colour& background) {
  const std::vector<colour> inks = inks_of(image);
  const auto lost_on = [&inks](const colour& behind) {
    return std::ranges::count_if(inks, [&behind](const colour& ink) {
      return std::hypot(ink.red - behind.red, ink.green - behind.green, ink.blue - behind.blue) < 0.4;
    });
  };
  const bool is_cut_out = inks.size() < bytes_of(image).size() / 4;
  return is_cut_out && lost_on(background) > std::max(std::ssize(inks) / 4, lost_on(background.ink()));
}

/// A crest is drawn afresh with each step of the clock, and its file may take a second to decode.
pixbuf decode_once(const std::string& hash, std::string_view file, const rectangle& room) {
  constexpr std::size_t max_kept = 256;
  static std::mutex mutex;
  static std::map<std::tuple<std::string, double, double>, pixbuf> kept;
  const std::tuple key{hash, room.width, room.height};
  std::unique_lock lock(mutex);
  if (!kept.contains(key)) {
    lock.unlock();
    pixbuf image = decode(file, room);
    lock.lock();
    if (kept.size() >= max_kept) {
      kept.clear();
    }
    kept[key] = std::move(image);
  }
  return pixbuf(gdk_pixbuf_copy(kept.at(key).get()));
}

class logo final : public item {
 public:
  logo(const band_context& band, pixbuf image) : band_(band), image_(std::move(image)) {}

  [[nodiscard]] double width() const override { return gdk_pixbuf_get_width(image_.get()); }

  void draw(const rectangle& slot) override {
    const int columns = gdk_pixbuf_get_width(image_.get());
    const int lines = gdk_pixbuf_get_height(image_.get());
    const std::span rgba = bytes_of(image_);
    std::vector<std::uint32_t> premultiplied;
    for (std::size_t at = 0; at < rgba.size(); at += 4) {
      const std::uint32_t alpha = rgba[at + 3];
      const auto channel = [&](std::size_t index) { return rgba[at + index] * alpha / 255; };
      premultiplied.push_back(alpha << 24 | channel(0) << 16 | channel(1) << 8 | channel(2));
    }
    const owned<cairo_surface_t, cairo_surface_destroy> surface(
        cairo_image_surface_create_for_data(reinterpret_cast<unsigned char*>(premultiplied.data()),
                                            CAIRO_FORMAT_ARGB32, columns, lines, 4 * columns));
    const rectangle place = slot.centred(columns, lines);
    if (const double border = std::round(4 * band_.job.scale); needs_backing(image_, band_.background)) {
      band_.target.fill(place.inset(-border), band_.background.ink(), border);
    }
    cairo_set_source_surface(band_.target.context(), surface.get(), place.x, place.y);
    cairo_paint(band_.target.context());
    band_.target.use({});
  }

 private:
  const band_context& band_;
  pixbuf image_;
};

}  // namespace

std::unique_ptr<item> make_logo(const band_context& band, const nlohmann::json& content) {
  const auto file = band.job.images.find(content.at("hash"));
  if (file == band.job.images.end()) {
    return nullptr;
  }
  try {
    pixbuf image = decode_once(file->first, *file->second,
                               {.width = content.at("width").get<double>() * band.job.scale,
                                .height = band.job.place.height * share_of_height});
    if (inks_of(image).empty()) {
      throw unreadable("it comes out blank, as an SVG does that links to its picture");
    }
    return std::make_unique<logo>(band, std::move(image));
  } catch (const unreadable& cause) {
    band.flaw =
        std::string("Its logo cannot be shown: ") + cause.what() + ". Export it again, as a PNG if need be.";
    return nullptr;
  }
}

}  // namespace touchline::painter
