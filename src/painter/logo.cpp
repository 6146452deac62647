// A sponsor's logo, in any format that GdkPixbuf has a loader for.
#include <gdk-pixbuf/gdk-pixbuf.h>

#include <algorithm>
#include <span>

#include "painter/items.h"

namespace touchline::painter {
namespace {

/// A small file can describe a huge image, which is decoded whole before it is scaled.
constexpr double max_source_pixels = 40e6;
constexpr double share_of_height = 0.75;

using pixbuf = owned<GdkPixbuf, g_object_unref>;

void scale_to_fit(GdkPixbufLoader* loader, int width, int height, const rectangle* room) {
  const double scale = std::min(room->width / width, room->height / height);
  GdkPixbufFormat* format = gdk_pixbuf_loader_get_format(loader);
  const bool is_vector = format != nullptr && gdk_pixbuf_format_is_scalable(format) != 0;
  if (!is_vector && static_cast<double>(width) * height > max_source_pixels) {
    gdk_pixbuf_loader_set_size(loader, 0, 0);  // stops the loader
  } else {
    gdk_pixbuf_loader_set_size(loader, std::max(1, static_cast<int>(width * scale)),
                               std::max(1, static_cast<int>(height * scale)));
  }
}

pixbuf decode(std::string_view file, rectangle room) {
  const owned<GdkPixbufLoader, g_object_unref> loader(gdk_pixbuf_loader_new());
  g_signal_connect_data(loader.get(), "size-prepared", reinterpret_cast<GCallback>(scale_to_fit), &room,
                        nullptr, G_CONNECT_DEFAULT);
  const bool written = gdk_pixbuf_loader_write(loader.get(), reinterpret_cast<const guchar*>(file.data()),
                                               file.size(), nullptr) != 0;
  const bool closed = gdk_pixbuf_loader_close(loader.get(), nullptr) != 0;
  const GdkPixbuf* decoded = written && closed ? gdk_pixbuf_loader_get_pixbuf(loader.get()) : nullptr;
  return pixbuf(decoded != nullptr ? gdk_pixbuf_add_alpha(decoded, FALSE, 0, 0, 0) : nullptr);
}

class logo final : public item {
 public:
  logo(const band_context& band, pixbuf image) : band_(band), image_(std::move(image)) {}

  [[nodiscard]] double width() const override { return gdk_pixbuf_get_width(image_.get()); }

  void draw(const rectangle& slot) override {
    const int columns = gdk_pixbuf_get_width(image_.get());
    const int lines = gdk_pixbuf_get_height(image_.get());
    const std::size_t stride = gdk_pixbuf_get_rowstride(image_.get());
    const std::span rgba(gdk_pixbuf_read_pixels(image_.get()), gdk_pixbuf_get_byte_length(image_.get()));
    std::vector<std::uint32_t> premultiplied;
    for (std::size_t start = 0; start < rgba.size(); start += stride) {
      for (std::size_t at = start; at < start + (std::size_t{4} * columns); at += 4) {
        const std::uint32_t alpha = rgba[at + 3];
        const auto channel = [&](std::size_t index) { return rgba[at + index] * alpha / 255; };
        premultiplied.push_back(alpha << 24 | channel(0) << 16 | channel(1) << 8 | channel(2));
      }
    }
    const owned<cairo_surface_t, cairo_surface_destroy> surface(
        cairo_image_surface_create_for_data(reinterpret_cast<unsigned char*>(premultiplied.data()),
                                            CAIRO_FORMAT_ARGB32, columns, lines, 4 * columns));
    const rectangle place = slot.centred(columns, lines);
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
  pixbuf image = decode(band.job.logo, {.width = content.at("width").get<double>() * band.job.scale,
                                        .height = band.job.height * share_of_height});
  return image ? std::make_unique<logo>(band, std::move(image)) : nullptr;
}

}  // namespace touchline::painter
