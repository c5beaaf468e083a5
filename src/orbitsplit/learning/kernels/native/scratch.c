/* One scratch allocation that all kernels share, so that it stays in the cache and is never
 * page-faulted again. */
#include <stdlib.h>

#include "kernels.h"

static char *allocation;
static size_t capacity;

bool reserve_scratch(int region_count, const Index *byte_counts, void **regions) {
    size_t required = CACHE_LINE_BYTES;
    for (int region = 0; region < region_count; region++)
        required += align_to_cache_line(byte_counts[region]);
    if (required > capacity) {
        free(allocation);
        allocation = malloc(required);
        capacity = allocation ? required : 0;
        if (!allocation)
            return false;
    }
    char *next = (char *)align_to_cache_line((uintptr_t)allocation);
    for (int region = 0; region < region_count; region++) {
        regions[region] = next;
        next += align_to_cache_line(byte_counts[region]);
    }
    return true;
}
